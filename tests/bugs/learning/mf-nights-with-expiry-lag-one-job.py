#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A series of `mf` with --expire-after is never refitted, so small nights end far above one job.

3,000 users rate 300 items, about three times a night each, and nothing drifts.

Kind: wrong answer
--control leaves that option out.
"""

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
    days = [f"logs/{day:02}.csv" for day in range(12)]
    for path in days:
        write(path, 10_000)
    train = ["train", "--format", "ratings"]
    expiry = [] if CONTROL else ["--expire-after", 30]
    for path in days:
        must(*train, *expiry, "--init", "m", "--out", "m", "--data", path)
    must(*train, "--out", "one", "--data", "logs")
    nights, one = (np.sqrt(np.mean((predict(m, "test.csv") - held_out) ** 2)) for m in ("m", "one"))
    end(
        nights > 1.03 * one,
        f"the nights end at an RMSE of {nights:.4f}, {nights / one - 1:.1%} above one job's {one:.4f}",
    )
