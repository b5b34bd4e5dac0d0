#!/usr/bin/python3
"""A night that the gate refuses must leave the ratings that the current `mf` model keeps.

A young series trains a small night each day, and each night's file is removed once it is trained.
After night 4, a night tries --expire-after, and the gate refuses it (exit 3).
--control: the same job has --no-publish."""

import os

import numpy as np
import rig

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(size=(1500, 3)), rng.normal(size=(400, 3))
PAIRS = iter(rng.permutation(1500 * 400).reshape(-1, 4000))
WORDS = ["--format", "ratings", "--out", "m", "--workers", 1]


def write(name):
    user, item = np.divmod(next(PAIRS), 400)
    rating = 3 + 0.5 * (USERS[user] * ITEMS[item]).sum(1) + rng.normal(0, 0.3, len(user))
    rig.write_csv(name, {"user": user, "item": item, "rating": rating.round(2)})
    return name


def case():
    write("test.csv")
    other = write("other.csv")
    refits = 0
    for night in range(1, 13):
        name = write(f"night{night}.csv")
        said = rig.must("train", "--data", name, "--init", "m", *WORDS).err
        refits += "from a refit" in said and night > 4
        os.remove(name)
        if night == 4:
            gate = ["--eval", "test.csv", "--max-loss", 0.3] + ["--no-publish"] * rig.CONTROL
            anew = rig.run(
                "train", "--data", other, "--init", "m", "--expire-after", 30, *WORDS, *gate
            )
            if anew.code != 3:
                rig.give_up(f"that night exited {anew.code}: {anew.err[-300:]}")
    kept = len(os.listdir("m/_ratings")) if os.path.isdir("m/_ratings") else 0
    truth = np.loadtxt("test.csv", delimiter=",", skiprows=1)[:, 2]
    rmse = np.sqrt(np.mean((rig.predict("m", "test.csv") - truth) ** 2))
    return kept < 12, f"of 12 nights, {kept} are kept; {refits} later refits; RMSE {rmse:.3f}"


rig.main(case)
