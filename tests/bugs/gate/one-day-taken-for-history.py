#!/usr/bin/python3
"""A day's export is in the order of its users, and has their dates of signing up. The second
night is cut off after a tenth of its rows, and must be refused.

--control leaves the column of dates out.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 200)


def night(name, rows):
    ad, user = rng.integers(0, 200, 100_000), np.sort(rng.integers(0, 10**6, 100_000))
    log = dict(click=clicks(rng, effects[ad] - 2), ad_id=ad, user=named("u", user))
    if not CONTROL:
        log["signup_date"] = (np.datetime64("2021-01-01") + user // 500).astype(str)
    write_csv(name, {column: values[:rows] for column, values in log.items()})
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", name]


with scratch():
    must(*night("2027-01-01.csv", 100_000))
    short = run(*night("2027-01-02.csv", 10_000))
    if short.returncode != 0 and "volume" not in short.stderr:
        end(2, f"could not judge: {said(short)}")
    end(int(short.returncode == 0), f"a tenth of a night exited {short.returncode}")
