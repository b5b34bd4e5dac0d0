#!/usr/bin/python3
"""Predictions must reach ratings that only a few rows have, and that the survey's sample misses.

The ratings are sorted in an archive, too, whose start says nothing of their mean. --control
shuffles them.
"""

import numpy as np
from rig import CONTROL, end, must, predict, report, scratch, write_csv

rng = np.random.default_rng(1)
ROWS = 600000
USERS, ITEMS = rng.normal(0, 0.6, 500), rng.normal(0, 0.6, 300)

with scratch():
    user, item = rng.integers(0, 500, ROWS), rng.integers(0, 300, ROWS)
    rating = np.round(3.5 + USERS[user] + ITEMS[item] + rng.normal(0, 0.3, ROWS), 1)
    order = np.arange(ROWS) if CONTROL else np.argsort(rating, kind="stable")
    rating[order[ROWS // 3]] = 12
    write_csv("train.csv.gz", dict(user=user[order], item=item[order], rating=rating[order]))
    write_csv("new.csv", dict(user=[9999], item=[9999]))
    must("train", "--format", "ratings", "--data", "train.csv.gz", "--out", "m")
    highest = report("m")["model"]["job"]["highest_rating"]
    unseen = predict("m", "new.csv")[0]
    end(
        int(highest != 12 or abs(unseen - rating.mean()) > 0.25),
        f"the range ends at {highest}, and the ratings at 12; new ids score {unseen:.2f}, "
        f"and the mean is {rating.mean():.2f}",
    )
