#!/usr/bin/python3
"""LEAK. The ratings of a rolled-back night stay in _ratings/, night after night.

Night 2 is published, night 3 is refused by the gate, and the operator rolls back to version 1. Three
more nights are published. The folder still holds night 2's ratings. Release 2f8793e8 deleted them.
--control: there is no refused night.

It breaks docs/reference/learning.md: "The next job after a rollback deletes the ratings of the undone
nights." Cause: JobsInUse spares the whole history of every refused version, and the latest refused
one is kept for ever."""

import os

import numpy as np
import rig

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(size=(1500, 3)), rng.normal(size=(400, 3))
PAIRS = iter(rng.permutation(1500 * 400).reshape(-1, 4000))


def night(name):
    user, item = np.divmod(next(PAIRS), 400)
    rating = 3 + 0.5 * (USERS[user] * ITEMS[item]).sum(1) + rng.normal(0, 0.3, len(user))
    rig.write_csv(name, {"user": user, "item": item, "rating": rating.round(2)})
    return ["train", "--data", name, "--format=ratings", "--init=m", "--out=m", "--workers=1"]


def case():
    night("test.csv")
    rig.must(*night("1.csv"))
    first = set(os.listdir("m/_ratings"))
    rig.must(*night("2.csv"))
    (undone,) = set(os.listdir("m/_ratings")) - first
    if not rig.CONTROL and rig.run(*night("3.csv"), "--eval=test.csv", "--max-loss=0.3").code != 3:
        rig.give_up("night 3 was not refused")
    rig.must("rollback", "m", 1)
    for number in (4, 5, 6):
        rig.must(*night(f"{number}.csv"))
    kept = os.listdir("m/_ratings")
    return undone in kept, f"the model has 4 nights, and _ratings/ has {len(kept)}"


rig.main(case)
