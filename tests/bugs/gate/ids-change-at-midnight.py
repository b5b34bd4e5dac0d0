#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""An hourly series has visitors' ids that last a day. Its first hour after midnight must pass the
gate, but `unseen` refuses it.

--control keeps the ids.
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
    first = run(*hour(2, 0))
    code = 0 if first.returncode == 0 else 1 if "unseen" in first.stderr else 2
    end(code, f"the hour after midnight exited {first.returncode}: {said(first)}")
