#!/usr/bin/python3
"""A young `mf` series has three nights, whose files are removed once they are trained. The operator
rolls back to version 1, and undoes that with `rollback m 3`. A --no-publish trial from version 1 must
then leave the ratings of all three nights.
--control: there is no rollback."""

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


def train(name, *more, init="m"):
    words = ["--format", "ratings", "--init", init, "--out", "m", "--workers", 1]
    return rig.must("train", "--data", name, *words, *more)


def case():
    write("test.csv")
    refits = 0
    for night in range(1, 13):
        name = write(f"night{night}.csv")
        if night == 4:
            if not rig.CONTROL:
                rig.must("rollback", "m", 1)
                rig.must("rollback", "m", 3)
            train(name, "--no-publish", init="m/versions/1.json")
        refits += "from a refit" in train(name).err and night > 4
        os.remove(name)
    kept = len(os.listdir("m/_ratings"))
    truth = np.loadtxt("test.csv", delimiter=",", skiprows=1)[:, 2]
    rmse = np.sqrt(np.mean((rig.predict("m", "test.csv") - truth) ** 2))
    return kept < 12, f"of 12 nights, {kept} are kept; {refits} later refits; RMSE {rmse:.3f}"


rig.main(case)
