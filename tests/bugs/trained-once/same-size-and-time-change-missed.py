#!/usr/bin/python3
"""One row of a trained file changes, and the file keeps its size and time. `train` exits 0 without noticing.
--control: the file gets a new time."""

import os
import random

import rig
from rig import CONTROL, main


def case():
    draw = random.Random(1)
    lines = [f"{int(draw.random() < 0.2)},s{draw.randrange(30)},u{row}\n" for row in range(40000)]
    path = rig.path("day.csv")

    def night(time):
        with open(path, "w") as file:
            file.writelines(["click,site,user\n", *lines])
        os.utime(path, (time, time))
        options = "--format csv --label click --model count --init m --out m".split()
        return rig.run("train", "--data", "day.csv", *options)

    assert night(1_700_000_000).code == 0
    lines[10000] = lines[10000].replace("u", "v")
    again = night(1_700_000_000 + CONTROL)
    return again.code == 0, f"the changed file gave exit {again.code}: {again.last}"


main(case)
