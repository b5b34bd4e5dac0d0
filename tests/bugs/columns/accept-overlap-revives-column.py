#!/usr/bin/python3
"""A column is dropped with --ignore. An earlier day is then corrected, and trained by its own command
with --accept overlap. That must not bring the column back unnoticed, since tomorrow's rows lack it.

--control corrects a day from after the column was dropped.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def day(with_referrer):
    ad, site = rng.integers(0, 200, 20000), rng.integers(0, 5000, 20000)
    columns = dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site)
    return columns | ({"referrer_id": rng.integers(0, 20, 20000)} if with_referrer else {})


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    days = [day(n < 2) for n in range(4)]
    for n, columns in enumerate(days):
        write_csv(f"{n}.csv", columns)
    must(*job, "--data", "0.csv")
    must(*job, "--data", "1.csv")
    must(*job, "--data", "2.csv", "--ignore", "referrer_id", "--accept", "uncompared")
    n = 2 if CONTROL else 1
    write_csv(f"{n}.csv", {name: values[1000:] for name, values in days[n].items()})
    corrected = run(*job, "--data", f"{n}.csv", "--accept", "overlap")
    is_back = "referrer_id" in report("m")["model"]["job"]["input"]["columns"]
    following = run(*job, "--data", "3.csv")
    end(
        int(is_back or following.returncode != 0),
        f"the corrected day exited {corrected.returncode}; the column is back: {is_back}; "
        f"the next night exited {following.returncode}: {said(following)}",
    )
