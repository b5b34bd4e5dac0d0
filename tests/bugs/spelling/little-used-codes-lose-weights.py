#!/usr/bin/python3
"""On the first nights, few rows have a coupon: 007, 0042 or 120. Then a night has many other coupons, and none of those three.
They must keep what the model had learnt of them. --control writes them without zeros."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE, ROWS = rng.normal(0, 0.5, 50), 20000
OLD = ["7", "42", "120"] if CONTROL else ["007", "0042", "120"]

with scratch():
    write_csv("asked.csv", dict(site=["s1"] * 3, coupon=OLD))
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    scores = []
    for number in range(5):
        site = rng.integers(0, 50, ROWS)
        if number < 4:
            coupon = rng.choice(OLD + [""], ROWS, p=[0.02, 0.001, 0.001, 0.978])
        else:
            coupon = rng.choice(named("", range(500, 520)) + [""] * 60, ROWS)
        labels = clicks(rng, -2 + SITE[site] + 2.5 * np.isin(coupon, OLD))
        write_csv(f"{number}.csv", dict(click=labels, site=named("s", site), coupon=coupon))
        must(*train, "--data", f"{number}.csv", "--accept", "all")
        scores.append(round(float(predict("m", "asked.csv")[0]), 2))
    end(int(scores[-1] < 0.6 * scores[-2]), f"night by night, {OLD[0]} scores {scores}")
