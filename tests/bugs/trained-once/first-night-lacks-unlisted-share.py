#!/usr/bin/python3
"""On a series' first night, a share that a script mounts at region=north is missing. The night must not be
published without it.

--control: --data names the folder.
"""

import os

import rig

rig.write_rows(
    "day/region=east/part.csv", ["click", "user"], ((n % 2, f"u{n}") for n in range(999))
)
os.mkdir("day/region=north")
data = ["day/region=east", "day/region=north"] if rig.CONTROL else ["day"]
job = rig.run("train", "--format=csv", "--label=click", "--model=count", "--out=m", "--data", *data)
if job.code != 0 and "region=north" not in job.err:
    rig.give_up(rig.said(job))
rig.conclude(job.code == 0, f"exit {job.code}: {rig.said(job)}")
