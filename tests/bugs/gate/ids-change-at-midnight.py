#!/usr/bin/python3
"""An hourly series has visitors' ids that last a day. Its first hour after midnight may need
`--accept unseen:visitor`, but no more. A limit: see docs/reference/limits.md.

--control keeps the ids, and accepts nothing.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)
ROWS = 6000


def hour(day, number):
    ad, ranks = rng.integers(0, 200, ROWS), ((10**7) ** rng.random(ROWS)).astype(int)
    visitor = named(f"d{1 if CONTROL else day}-", ranks)
    name = f"2027-01-0{day}/{number:02}.csv"
    write_csv(name, dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, visitor=visitor))
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", name]


with scratch():
    must(*hour(1, 22))
    must(*hour(1, 23))
    first = run(*hour(2, 0), *["--accept=unseen:visitor"] * (not CONTROL))
    end(
        int(first.returncode != 0),
        f"the hour after midnight exited {first.returncode}: {said(first)}",
    )
