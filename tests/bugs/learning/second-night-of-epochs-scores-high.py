#!/usr/bin/python3
"""The second night of a series with several epochs scores new rows a fifth too high, with exit 0.

Both nights are those of penalised-epochs-miscalibrate.py: one in eight unclicked rows is kept, with
--weight, and `lr` trains for 7 epochs with --l2 3. The first is calibrated. The warm start is not.

Kind: wrong answer.
--control: the second night starts from nothing too.
"""

import numpy as np
import rig

rig.allow_commands(250)
rng = np.random.default_rng(4)
SECTIONS = rng.normal(-2.8, 0.6, 30)


def describe(section):
    rare = {
        f"id{n}": rig.named("k", (rng.random(len(section)) ** 3 * 600_000).astype(int))
        for n in range(20)
    }
    return dict(section=rig.named("section", section), **rare)


def train_night(name, *more):
    section = rng.integers(0, 30, 200_000)
    click = rig.clicks(rng, SECTIONS[section])
    kept = (click == 1) | (rng.random(len(section)) < 1 / 8)
    section, click = section[kept], click[kept]
    weights = np.where(click, 1, 8)
    rig.write_csv(f"{name}.csv", dict(click=click, times=weights, **describe(section)))
    data = ["--data", f"{name}.csv", "--format", "csv", "--label", "click", "--weight", "times"]
    rig.must("train", *data, "--l2", 3, "--epochs", 7, "--out", name, *more)
    return rig.predict(name, "new.csv").mean() / np.average(click, weights=weights)


rig.write_csv("new.csv", describe(rng.integers(0, 30, 30_000)))
first = train_night("first")
second = train_night("second", *([] if rig.CONTROL else ["--init", "first"]))
rig.end(
    not abs(second - 1) <= 0.07,
    f"new rows score {first:.3f} and then {second:.3f} times the night's click rate",
)
