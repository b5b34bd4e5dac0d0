#!/usr/bin/python3
"""A model is trained on a week's history in one job. Its first sound day may need `--accept volume`,
but no more. A limit: see docs/reference/limits.md.

--control gives the first job one day, and accepts nothing.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def day(name):
    ad, site = rng.integers(0, 200, 20000), rng.integers(0, 5000, 20000)
    write_csv(name, dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site))


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    for n in range(1, 2 if CONTROL else 8):
        day(f"history/2027-01-0{n}.csv")
    must(*job, "--data", "history")
    day("2027-01-08.csv")
    night = run(
        *job, "--data", "2027-01-08.csv", "--init", "m", *["--accept=volume"] * (not CONTROL)
    )
    end(int(night.returncode != 0), f"the first day exited {night.returncode}: {said(night)}")
