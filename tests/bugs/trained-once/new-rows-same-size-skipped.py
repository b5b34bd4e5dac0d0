#!/usr/bin/python3
"""On a cluster, new rows at an old path are skipped with exit 0 if size and time are the same.

Each day is a fixed number of fixed-width rows, unpacked from an archive with a fixed time.
--control lets the files have their own times.
"""

import os

import numpy as np
from rig import CONTROL, clicks, cluster, end, must, named, report, said, scratch, write_csv

rng = np.random.default_rng(1)
AD = rng.normal(0, 0.8, 900)

where = cluster()
with scratch():
    for day in (1, 2):
        ad = rng.integers(0, 900, 50000)
        write_csv(
            "today.csv",
            dict(
                click=clicks(rng, -1.5 + AD[ad]),
                ad=named("a", 100 + ad),
                user=named("u", rng.integers(1000, 9999, 50000)),
            ),
        )
        if not CONTROL:
            os.utime("today.csv", (0, 0))
        result = must(
            "train",
            "--format",
            "csv",
            "--label",
            "click",
            "--data",
            "today.csv",
            "--init",
            "m",
            "--out",
            "m",
            *where,
        )
        if day == 1:  # From here on, the command has a model to start from.
            first = report("m")["version"]
    if report("m")["version"] == first:
        end(1, "50000 new rows were not trained, with exit 0: " + said(result)[-150:])
    end(0, "the second day was trained")
