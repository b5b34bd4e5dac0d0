#!/usr/bin/python3
"""After 300,000 ratings, all ratings rise by 0.3. Seven nights of 10,000 must follow that.

--control leaves the ratings' level as it was.
"""

import numpy as np
from rig import CONTROL, end, must, predict, scratch, write_csv

rng = np.random.default_rng(1)
USERS, ITEMS, RISE = 3000, 600, 0 if CONTROL else 0.3
U, V = rng.normal(0, 0.55, (USERS, 4)), rng.normal(0, 0.55, (ITEMS, 4))
OF_USER, OF_ITEM = rng.normal(0, 0.35, USERS), rng.normal(0, 0.5, ITEMS)


def write(path, rows, rise):
    user, item = rng.integers(0, USERS, rows), rng.integers(0, ITEMS, rows)
    true = 3.3 + rise + OF_USER[user] + OF_ITEM[item] + (U[user] * V[item]).sum(1)
    ratings = np.round(true + rng.normal(0, 0.5, rows), 2)
    write_csv(path, dict(user=user, item=item, rating=ratings))
    return ratings


with scratch():
    held_out = write("test.csv", 20000, RISE)
    errors = []
    for night in range(8):
        data = f"2027-01-0{night + 1}.csv"
        write(data, 10000 if night else 300000, RISE if night else 0)
        options = ["--format", "ratings", "--accept", "volume", "--init", "m", "--out", "m"]
        must("train", *options, "--data", data)
        errors.append(float(np.mean(predict("m", "test.csv") - held_out)))
    end(
        int(abs(errors[-1]) > 0.05), "mean error by night: " + " ".join(f"{e:+.2f}" for e in errors)
    )
