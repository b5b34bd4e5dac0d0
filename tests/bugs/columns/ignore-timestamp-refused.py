#!/usr/bin/python3
"""Dropping a timestamp column with --ignore is refused, for a column that the input never had.

--control ignores a plain column.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.6, 50)

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for day in (4, 5):
        site = rng.integers(0, 50, 20000)
        write_csv(
            f"{day}.csv",
            dict(
                click=clicks(rng, -1.5 + SITE[site]),
                site=named("s", site),
                user=named("u", rng.integers(0, 5000, 20000)),
                os=named("o", rng.integers(0, 3, 20000)),
                ts=[f"2027-01-{day:02} {hour:02}:10:00" for hour in rng.integers(0, 24, 20000)],
            ),
        )
    must(*train, "--data", "4.csv")
    result = run(*train, "--data", "5.csv", "--ignore", "os" if CONTROL else "ts")
    if result.returncode == 2 and "columns:" in result.stderr:
        end(1, "exit 2: " + said(result))
    end(0 if result.returncode == 0 else 2, f"exit {result.returncode}")
