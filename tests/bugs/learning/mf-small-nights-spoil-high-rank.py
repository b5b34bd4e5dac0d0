#!/usr/bin/python3
"""A history of 60,000 ratings at rank 64 is followed by 20 small nights, and nothing drifts. Half as
many ratings again must improve the model, but its spare factors count as young, and fit each night's
noise. --control has rank 8."""

import numpy as np
from rig import CONTROL, allow_commands, end, must, predict, scratch, write_csv

allow_commands(170)

rng = np.random.default_rng(2)
USERS, ITEMS = rng.normal(0, 1, (1000, 6)), rng.normal(0, 1, (300, 6))


def write(path, rows):
    user, item = rng.integers(0, len(USERS), rows), rng.integers(0, len(ITEMS), rows)
    u, v = USERS[user], ITEMS[item]
    truth = 3.3 + 0.35 * u[:, 0] + 0.45 * v[:, 0] + 0.16 * (u[:, 1:] * v[:, 1:]).sum(1)
    rating = np.clip(np.round(2 * rng.normal(truth, 0.8)) / 2, 0.5, 5)
    write_csv(path, dict(user=user, item=item, rating=rating))
    return rating


with scratch():
    held_out = write("test.csv", 30000)
    train = ["train", "--format", "ratings", "--rank", 8 if CONTROL else 64]
    train += ["--init", "m", "--out", "m", "--accept", "volume"]
    errors = []
    for day in range(21):
        write(f"logs/{day:02}.csv", 1500 if day else 60000)
        must(*train, "--data", f"logs/{day:02}.csv")
        if day in (0, 20):
            errors.append(np.sqrt(np.mean((predict("m", "test.csv") - held_out) ** 2)))
    before, after = errors
    end(int(after > 0.998 * before), f"the nights took the RMSE from {before:.4f} to {after:.4f}")
