#!/usr/bin/python3
"""A share that belongs at region=north is not mounted. The folder looks like a partition that Hive has
left empty, so a model of counts is published without its rows.

--control: the share is there.
"""

import os

import rig


def case():
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    for day, run in ("mon", rig.must), ("tue", rig.run):
        for region in "east", "north":
            os.makedirs(f"{day}/region={region}")
            if rig.CONTROL or (day, region) != ("tue", "north"):
                rows = ((n % 2, f"{day}{region}{n}") for n in range(1000))
                rig.write_rows(f"{day}/region={region}/part.csv", ["click", "user"], rows)
        job = run(*words, "--data", day)
    rows = rig.report("m")["rows_trained"]
    return rows != 2000, f"exit {job.code}, and the current version trained {rows} of 2000 rows"


rig.main(case)
