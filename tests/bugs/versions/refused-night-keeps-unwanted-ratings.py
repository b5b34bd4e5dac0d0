#!/usr/bin/python3
"""The gate refuses one night of a young `mf` series. A later night with --keep-ratings no must still
delete all kept ratings.
--control: no night is refused.
"""

import os

import numpy as np
import rig

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(size=(1500, 3)), rng.normal(size=(400, 3))
PAIRS = iter(rng.permutation(1500 * 400).reshape(-1, 4000))


def write(name):
    user, item = np.divmod(next(PAIRS), 400)
    rating = 3 + 0.5 * (USERS[user] * ITEMS[item]).sum(1) + rng.normal(0, 0.3, len(user))
    rig.write_csv(name, {"user": user, "item": item, "rating": rating.round(2)})
    return name


def train(night, *more, code=0):
    words = ["--format", "ratings", "--init", "m", "--out", "m", "--workers", 1, "--keep", 1]
    return rig.must("train", "--data", write(f"night{night}.csv"), *words, *more, code=code)


def case():
    for night in 1, 2, 3:
        train(night)
    if not rig.CONTROL:
        train(4, "--eval", write("test.csv"), "--max-loss", 0.01, code=3)
    for night in 5, 6, 7, 8:
        train(night, "--keep-ratings", "no")
    kept = len(os.listdir("m/_ratings")) if os.path.isdir("m/_ratings") else 0
    return kept > 0, f"after four nights with --keep-ratings no, _ratings holds {kept} nights"


rig.main(case)
