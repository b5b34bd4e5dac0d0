#!/usr/bin/python3
"""Hourly files are named 2027-01-08/2027-01-08-03.csv. An hour with a quarter of the rows may need
`--accept volume`, but no more. A limit: see docs/reference/limits.md.

--control gives that hour as many rows as the others, and accepts nothing.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def hour(number, rows):
    ad, site = rng.integers(0, 200, rows), rng.integers(0, 5000, rows)
    name = f"2027-01-08/2027-01-08-{number:02}.csv"
    write_csv(name, dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site))
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", name]


with scratch():
    for number in (0, 1, 2):
        must(*hour(number, 50_000))
    quiet = run(*hour(3, 50_000)) if CONTROL else run(*hour(3, 12_000), "--accept=volume")
    end(int(quiet.returncode != 0), f"the quiet hour exited {quiet.returncode}: {said(quiet)}")
