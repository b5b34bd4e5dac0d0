#!/usr/bin/python3
"""Each night's ratings are moved away once they are trained, so the series was never refitted. A month
of such nights must end at most 4% above one job's RMSE, and ended 9% above it.

--control leaves the files in place.
"""

import os

import numpy as np
from rig import CONTROL, allow_commands, end, must, predict, scratch, write_csv

allow_commands(170)

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(0, 0.5, (3000, 5)), rng.normal(0, 0.5, (300, 5))


def write(path, rows):
    user, item = rng.integers(0, len(USERS), rows), rng.integers(0, len(ITEMS), rows)
    u, v = USERS[user], ITEMS[item]
    truth = 3.3 + 0.7 * u[:, 0] + 0.9 * v[:, 0] + (u[:, 1:] * v[:, 1:]).sum(1)
    rating = np.clip(np.round(2 * rng.normal(truth, 0.5)) / 2, 0.5, 5)
    write_csv(path, dict(user=user, item=item, rating=rating))
    return rating


with scratch():
    held_out = write("test.csv", 30000)
    days = [f"logs/{day:02}.csv" for day in range(30)]
    for path in days:
        write(path, 4000)
    train = ["train", "--format", "ratings"]
    for path in days:
        must(*train, "--init", "m", "--out", "m", "--accept", "volume", "--data", path)
        if not CONTROL:
            os.rename(path, path.replace(".csv", "-done.csv"))
    must(*train, "--out", "one", "--data", "logs")
    nights, one = (np.sqrt(np.mean((predict(m, "test.csv") - held_out) ** 2)) for m in ("m", "one"))
    end(
        nights > 1.04 * one,
        f"the nights end at an RMSE of {nights:.4f}, {nights / one - 1:.1%} above one job's {one:.4f}",
    )
