#!/usr/bin/python3
"""A first night with 0.5% clicks and a new id each hour must predict its own rate for the next day.

--control leaves the id out.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def write_day(path, rows, first_hour):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    labels = clicks(rng, -5.6 + SITE[site] + AD[ad])
    hours = first_hour + np.arange(rows) * 24 // rows
    ids = {} if CONTROL else {"batch": named("x", hours * 7919 % 1009)}
    write_csv(path, dict(click=labels, site=named("s", site), ad=named("a", ad), **ids))
    return labels.mean()


with scratch():
    rate = write_day("today.csv", 240000, 0)
    write_day("tomorrow.csv", 200000, 24)
    must("train", "--format", "csv", "--label", "click", "--data", "today.csv", "--out", "m")
    ratio = predict("m", "tomorrow.csv").mean() / rate
    end(int(abs(ratio - 1) > 0.025), f"the next day's predictions are {ratio:.3f} times the rate")
