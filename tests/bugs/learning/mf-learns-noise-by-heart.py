#!/usr/bin/python3
"""Small nights of noisy ratings got ten epochs of `mf`, which ended far worse than biases alone.

The ratings are heavy-tailed play counts, and then normal ones with much noise. Each series has two
nights. The yardstick is a ridge regression on users and items.

--control gives --epochs 2.
"""

import numpy as np
from rig import CONTROL, begin, conclude, must, predict, write_csv

begin(300)
USERS, ITEMS = 2500, 1000
rng = np.random.default_rng(1)
of_user, of_item = rng.normal(0, 0.6, USERS), rng.normal(0, 0.6, ITEMS)
NOISES = {
    "plays": lambda means: 1 + rng.poisson(np.exp(1 + means + rng.normal(0, 1.3, len(means)))),
    "normal": lambda means: np.round(3 + means + rng.normal(0, 2, len(means)), 2),
}


def write_ratings(name, rows, add_noise):
    users = (USERS * rng.random(rows) ** 2).astype(int)
    items = (ITEMS * rng.random(rows) ** 2).astype(int)
    ratings = add_noise(of_user[users] + of_item[items])
    write_csv(name, dict(user=users, item=items, rating=ratings))
    return users, items, ratings


def fit_biases(users, items, ratings):
    def shrunk(ids, rest, count):
        return np.bincount(ids, rest, count) / (np.bincount(ids, minlength=count) + 15)

    mean, by_user = ratings.mean(), np.zeros(USERS)
    for _ in range(10):
        by_item = shrunk(items, ratings - mean - by_user[users], ITEMS)
        by_user = shrunk(users, ratings - mean - by_item[items], USERS)
    return mean + by_user, by_item


excesses = {}
for kind, add_noise in NOISES.items():
    users, items, truth = write_ratings("test.csv", 50_000, add_noise)
    nights = []
    for night in range(2):
        nights.append(write_ratings(f"{kind}{night}.csv", 30_000, add_noise))
        words = ["--format=ratings", f"--data={kind}{night}.csv", f"--out={kind}"]
        must("train", *words, *[f"--init={kind}"] * night, *["--epochs=2"] * CONTROL)
        by_user, by_item = fit_biases(*map(np.concatenate, zip(*nights, strict=True)))
        of_biases = np.linalg.norm(by_user[users] + by_item[items] - truth)
        of_model = np.linalg.norm(predict(kind, "test.csv") - truth)
        excesses[f"{kind} {night + 1}"] = round(100 * (of_model / of_biases - 1), 1)
conclude(max(excesses.values()) > 2, f"the RMSE is above that of biases alone by {excesses} %")
