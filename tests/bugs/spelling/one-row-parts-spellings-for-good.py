#!/usr/bin/python3
"""A category of prices has 9.6. One row of the second night has 9.60. From then on, 9.60 and a widened float's
9.600000381469727 must still score as 9.6 does. --control has no such row."""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, write_csv

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
TRAIN = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
NAMES, ROWS = np.array(["0.5", "1.5", "2.5", "9.6"], object), 20000

with scratch():
    write_csv("asked.csv", dict(site=["s1"] * 3, price=["9.6", "9.60", "9.600000381469727"]))
    for number in range(4):
        site, price = rng.integers(0, 50, ROWS), rng.integers(0, 4, ROWS)
        labels, texts = clicks(rng, -2 + SITE[site] + 1.5 * (price == 3)), NAMES[price]
        if number == 1 and not CONTROL:
            texts[0] = "9.60"
        write_csv(f"{number}.csv", dict(click=labels, site=named("s", site), price=texts))
        must(*TRAIN, "--data", f"{number}.csv", "--categorical", "price")
    scores = predict("m", "asked.csv")
    end(int(len(set(scores)) > 1), f"9.6, 9.60 and the widened float score {scores}")
