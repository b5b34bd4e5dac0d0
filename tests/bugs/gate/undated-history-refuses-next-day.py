#!/usr/bin/python3
"""A model is trained on a week's history in one job, and neither names nor columns tell the time. Its first sound
day may need `--accept volume`, but no more. A limit: see docs/reference/limits.md.

--control: the first job has one day, and nothing is accepted.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def day(folder, number):
    ad, site = rng.integers(0, 200, 20000), rng.integers(0, 5000, 20000)
    columns = dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site)
    write_csv(f"{folder}/part-{number}.csv", columns)


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    for n in range(1, 2 if CONTROL else 8):
        day("history", n)
    must(*job, "--data", "history")
    day("new", 8)
    night = run(*job, "--data", "new", "--init", "m", *["--accept=volume"] * (not CONTROL))
    end(int(night.returncode != 0), f"the first day exited {night.returncode}: {said(night)}")
