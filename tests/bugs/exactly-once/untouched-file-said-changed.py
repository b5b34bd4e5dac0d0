#!/usr/bin/python3
"""A night has a folder for each hour. A job on one of those folders, untouched and with the same
options, must exit 0 and leave the model alone.

--control names the whole night again.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)

with scratch():
    for hour in range(24):
        ad, site = rng.integers(0, 200, 3000), rng.integers(0, 5000, 3000)
        log = dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site)
        write_csv(f"day/h={hour:02}/part.csv", log)
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    must(*job, "--data", "day")
    again = run(*job, "--data", "day" if CONTROL else "day/h=10")
    wrong = again.returncode != 0 or report("m")["version"] != 1
    end(int(wrong), f"the rerun exited {again.returncode}: {said(again)}")
