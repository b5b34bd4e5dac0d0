#!/usr/bin/python3
"""A night is trained twice once a column of one value has got its type.
--control: the column has values from the first night on."""

import os
import random
import shutil

import rig
from rig import CONTROL, main


def write_day(folder, seed, rows=10000, extra=None):
    """`extra` gives the value of one more column, `discount`."""
    draw = random.Random(seed)
    os.makedirs(rig.path(folder), exist_ok=True)
    with open(rig.path(folder, "part.csv"), "w") as file:
        file.write("click,site,ad,user" + (",discount" if extra else "") + "\n")
        for _ in range(rows):
            site, ad, user = draw.randrange(30), draw.randrange(200), draw.randrange(50000)
            click = int(draw.random() < 0.04 + 0.2 * (site % 3 == 0) + 0.15 * (ad % 4 == 0))
            file.write(
                f"{click},s{site},a{ad},u{user}" + (f",{extra(draw)}" if extra else "") + "\n"
            )


def night(folder, *more):
    return [
        "train",
        "--data",
        folder,
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        *more,
    ]


def case():
    def sometimes(draw):
        return 0 if draw.random() < 0.9 else round(10 * draw.random(), 2)

    write_day("d1", 1, extra=sometimes if CONTROL else lambda draw: 0)
    write_day("d2", 2, extra=sometimes)
    rig.must(*night("d1"))
    rig.must(*night("d2"))
    shutil.copytree(rig.path("d1"), rig.path("again"))
    copy = rig.run(*night("again"))
    version = rig.report("m")["version"]
    return version != 2, f"a copy of night 1 exited {copy.code}, and version {version} is current"


main(case)
