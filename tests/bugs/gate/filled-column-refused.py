#!/usr/bin/python3
"""A new column is rolled out. The night on which it is complete may need `--accept slices:slot`, but
no more. A limit: see docs/reference/limits.md.

`slot` appears on the second night, and is empty in 80, 60, 40, 20 and then 0% of the rows.
--control leaves 10% empty for good, and accepts nothing.
"""

import numpy as np
from rig import CONTROL, clicks, end, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, SLOT = rng.normal(0, 0.5, 50), np.linspace(-0.6, 0.6, 6)
ROWS = 20000

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    refused = []
    for day, empty in enumerate([1, 0.8, 0.6, 0.4, 0.2, 0, 0]):
        site, slot = rng.integers(0, 50, ROWS), rng.integers(0, 6, ROWS)
        columns = dict(click=clicks(rng, -1.5 + SITE[site] + SLOT[slot]), site=named("s", site))
        if day > 0:
            blank = rng.random(ROWS) < max(empty, 0.1 * CONTROL)
            columns["slot"] = np.where(blank, "", named("k", slot))
        write_csv(f"logs/{day}.csv", columns)
        result = run(
            *train,
            "--data",
            f"logs/{day}.csv",
            *["--accept=slices:slot"] * (day == 5 and not CONTROL),
        )
        if result.returncode == 2 and "slot" in said(result):
            refused.append(f"night {day + 1} exited 2: {said(result)}")
        elif result.returncode != 0:
            end(2, f"could not judge: night {day + 1} exited {result.returncode}: {said(result)}")
    end(1 if refused else 0, "\n".join(refused) or "all seven nights passed")
