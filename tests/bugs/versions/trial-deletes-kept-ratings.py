#!/usr/bin/python3
"""LOSS. A job that publishes nothing deletes the ratings that the current `mf` model keeps.

A young series trains a small night each day, and each night's file is removed once it is trained. One
night is trained as two --no-publish trials, and the first is promoted. The second trial has deleted the
first one's copy in _ratings/, and the next night, finding one copy missing, deletes all the others.
The series is never refitted again, although every command exits 0.
--control: the second trial is left out.

It breaks docs/reference/learning.md, by which the folder holds the copy until the series passes 4
million ratings, and only a rollback or --keep-ratings no deletes any. It also breaks
docs/reference/versions.md: --no-publish "leaves the current version alone"."""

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


def train(name, *more):
    words = ["--format", "ratings", "--init", "m", "--out", "m", "--workers", 1]
    return rig.must("train", "--data", name, *words, *more)


def case():
    write("test.csv")
    refits = 0
    for night in range(1, 13):
        name = write(f"night{night}.csv")
        if night == 4:
            train(name, "--no-publish")
            if not rig.CONTROL:
                train(name, "--no-publish", "--l2", 0.5)
            rig.must("promote", "m", 4)
        else:
            refits += "from a refit" in train(name).err and night > 4
        os.remove(name)
    kept = len(os.listdir("m/_ratings"))
    truth = np.loadtxt("test.csv", delimiter=",", skiprows=1)[:, 2]
    rmse = np.sqrt(np.mean((rig.predict("m", "test.csv") - truth) ** 2))
    return kept < 12, f"of 12 nights, {kept} are kept; {refits} later refits; RMSE {rmse:.3f}"


rig.main(case)
