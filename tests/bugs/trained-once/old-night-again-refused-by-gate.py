#!/usr/bin/python3
"""An old night that the model holds is refused by the gate when its file is fetched again.

A quarter of the campaigns are replaced each day. After eight nights the scheduler runs the first
again, and its download gives the file a new time. The manual promises exit code 0 and an unchanged
model. --control leaves the file's time alone.
"""

import os

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, CAMPAIGN = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200)
ROWS = 10000

with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for day in range(8):
        site, campaign = rng.integers(0, 50, ROWS), 10 * day + rng.integers(0, 40, ROWS)
        labels = clicks(rng, -1.5 + SITE[site] + CAMPAIGN[campaign])
        columns = dict(click=labels, site=named("s", site), campaign=named("c", campaign))
        write_csv(f"logs/{day}.csv", columns)
        must(*train, "--data", f"logs/{day}.csv")
    version = report("m")["version"]
    if not CONTROL:
        os.utime("logs/0.csv")
    result = run(*train, "--data", "logs/0.csv")
    if result.returncode != 0:
        end(1, f"a night that the model holds exited {result.returncode}: {said(result)}")
    if report("m")["version"] != version:
        end(1, "a night that the model holds was trained again")
    end(0, "the night was known, and the model is unchanged")
