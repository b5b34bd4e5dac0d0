#!/usr/bin/python3
"""On an hourly series' first day, a feed dries up: each hour has an eighth of the last one's rows.
An hour with 0.2% of the usual rows must be refused.

--control goes to that hour at once.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def hour(number, rows):
    ad, site = rng.integers(0, 200, rows), rng.integers(0, 5000, rows)
    name = f"2027-01-08/{number}.csv"
    write_csv(name, dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, site_id=site))
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", name]


with scratch():
    for number in (10, 11, 12):
        must(*hour(number, 100_000))
    if not CONTROL:
        run(*hour(13, 12_000))
        run(*hour(14, 1500))
    last = run(*hour(15, 200))
    if last.returncode != 0 and "volume" not in last.stderr:
        end(2, f"could not judge: {said(last)}")
    end(int(last.returncode == 0), f"200 rows after hours of 100,000 exited {last.returncode}")
