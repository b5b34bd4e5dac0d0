#!/usr/bin/python3
"""Every night retrains from nothing on the last three days. The newest day's region=north is empty,
though it had 1,000 rows on each earlier day, and the model is published without its rows.

--control: that folder has its rows, and the night must be published.
"""

import os

import rig


def case():
    for day in range(1, 5):
        for region in "east", "north":
            os.makedirs(folder := f"logs/dt=2027-01-0{day}/region={region}")
            if rig.CONTROL or (day, region) != (4, "north"):
                rows = ((n % 2, f"{region}{day}u{n}") for n in range(1000))
                rig.write_rows(f"{folder}/part.csv", ["click", "user"], rows)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--out=m"]
    rig.must(*words, "--data=logs/dt=2027-01-0{1,2,3}")
    job = rig.run(*words, "--data=logs/dt=2027-01-0{2,3,4}")
    is_right = job.code == 0 if rig.CONTROL else job.code == 2 and "empty-folder" in job.err
    rows = rig.report("m")["rows_trained"]
    return not is_right, f"exit {job.code}, and the current version trained {rows} of 6000 rows"


rig.main(case)
