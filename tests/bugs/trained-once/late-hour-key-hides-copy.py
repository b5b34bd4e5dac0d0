#!/usr/bin/python3
"""The folders `h=10` and `h=11` are trained. `h=10` is delivered again beside `h=09`, which first
shows that `h` is a time. It must not be trained twice.

--control names the folders `part10` and so on, which makes no column.
"""

import shutil

import numpy as np
from rig import CONTROL, clicks, end, must, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)
KEY = "part" if CONTROL else "h="

with scratch():
    for hour in ("09", "10", "11"):
        ad, site = rng.integers(0, 200, 20000), rng.integers(0, 5000, 20000)
        log = dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site)
        write_csv(f"{'again' if hour == '09' else 'first'}/{KEY}{hour}/part.csv", log)
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    must(*job, "--data", "first")
    shutil.copytree(f"first/{KEY}10", f"again/{KEY}10")
    again = run(*job, "--data", "again")
    version = report("m")["version"]
    if version == 1 and "already holds" not in again.stderr + again.stdout:
        end(2, f"could not judge: {said(again)}")
    end(int(version != 1), f"the copy exited {again.returncode}, and version {version} is current")
