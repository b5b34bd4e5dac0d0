#!/usr/bin/python3
"""A small held-out table has no rows in a rare region, whose folder Hive has left empty. The training
rows have 300 there, so `empty-folder` refuses every night, even after one has accepted it.

--control: the held-out table has no such folder.
"""

import os

import numpy as np
import rig

rng = np.random.default_rng(5)


def write(folder, rows):
    site = rng.integers(20, size=rows)
    columns = dict(click=rig.clicks(rng, site / 10 - 2), site=rig.named("s", site))
    rig.write_csv(f"{folder}/part.csv", columns)


def case():
    write("held/region=east", 3000)
    if not rig.CONTROL:
        os.makedirs("held/region=north")
    words = ["train", "--format=csv", "--label=click", "--init=m", "--out=m", "--eval=held"]
    words += ["--may-be-empty=held/region=north"]
    for day, run in ("mon", rig.must), ("tue", rig.run):
        write(f"{day}/region=east", 100_000)
        write(f"{day}/region=north", 300)
        job = run(*words, "--data", day)
    return job.code != 0, f"the second night exits {job.code}: {rig.said(job)}"


rig.main(case)
