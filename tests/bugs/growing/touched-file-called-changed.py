#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, a trained file that was only touched stops all training, if the
series has gained a column since, or if the file has one damaged line.

The file's bytes are the same, and only its time is new, as after a copy without -t or a restore
from a backup. Every run then exits 2, says that the file has "changed since", and trains none of
the new hours. The message advises `replay` or --accept overlap, which would train the file twice.

It breaks O2: a merely touched file changes nothing (docs/reference/growing-folders.md: "A trained
file has another time, but the same rows: it is left out").

The script tries both cases. --control touches a sound file of a series whose columns stay the same.
"""

import os

import numpy as np
import rig
from rig.impression_logs import deliver, impressions, rest, rows_of_series

rig.begin(110)
ROWS = 1500
train = ["train", "--data", "logs", "--format", "csv", "--label", "click", "--id", "request"]
train += ["--ignore", "request", "--init", "m", "--out", "m", "--only-new"]


def arrive(day, hour, more):
    name = f"logs/date=2024-03-{day:02}/hour={hour:02}/part-0.csv"
    deliver(name, impressions(day, [hour], ROWS) | more)
    return name


def trial(gains_column, has_damage):
    with rig.scratch():
        old = [arrive(4, hour, {}) for hour in range(24)][3]
        if has_damage:
            with open(old, "a") as file:
                file.write("0,2024-03-04 03:59:59\n")
            rest(old)
        rig.must(*train)
        more = {"slot": rig.named("k", np.arange(ROWS) % 3)} if gains_column else {}
        arrive(5, 0, more)
        rig.must(*train)
        os.utime(old, (os.stat(old).st_mtime - 5,) * 2)
        arrive(5, 1, more)
        return rig.run(*train).code, 26 * ROWS - rows_of_series("m")


column, damage = trial(not rig.CONTROL, False), trial(False, not rig.CONTROL)
rig.conclude(
    column != (0, 0) or damage != (0, 0),
    f"after a touch, the exit code and the untrained rows are {column} with a new column, and "
    f"{damage} with a damaged line",
)
