#!/usr/bin/python3
"""Ratings in one gzip file, in order of rating: every prediction is clipped to the lowest ratings.

--control writes the same rows in their random order.
"""

import numpy as np
from rig import CONTROL, end, predict, run, said, scratch, write_csv

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(0, 0.6, 5000), rng.normal(0, 0.6, 1000)


def ratings(rows):
    user, item = rng.integers(0, 5000, rows), rng.integers(0, 1000, rows)
    stars = np.clip(
        np.round(2 * (3.5 + USERS[user] + ITEMS[item] + rng.normal(0, 0.5, rows))) / 2, 0.5, 5
    )
    return dict(user=user, item=item, rating=stars)


with scratch():
    train, test = ratings(1500000), ratings(20000)
    if not CONTROL:
        order = np.argsort(train["rating"], kind="stable")
        train = {name: values[order] for name, values in train.items()}
    write_csv("train.csv.gz", train)
    write_csv("test.csv", test)
    result = run(
        "train", "--format", "ratings", "--data", "train.csv.gz", "--out", "m", "--epochs", 3
    )
    if result.returncode in (2, 3):
        end(0, f"refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    scores = predict("m", "test.csv")
    rmse, constant = np.sqrt(np.mean((scores - test["rating"]) ** 2)), test["rating"].std()
    line = (
        f"published with RMSE {rmse:.3f}, where a constant has {constant:.3f}; predictions run "
        f"from {scores.min():.2f} to {scores.max():.2f}, ratings from 0.5 to 5"
    )
    end(1 if rmse > 0.8 * constant else 0, line)
