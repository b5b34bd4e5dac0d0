#!/usr/bin/python3
"""A bare `promote` publishes the version that was just rolled back.
--control: version 3 is published by `train` itself, and then rolled back."""

import json
import os
import random

import rig
from rig import CONTROL, CannotJudge, main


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


def states():
    return {v["version"]: v["state"] for v in json.loads(rig.must("versions", "m", "--json").out)}


def case():
    write_day("d1", 1)
    write_day("d2", 2)
    rig.must(*night("d1"))
    rig.must(*night("d2", "--no-publish"))
    rig.must(*night("d2", "--l2", 1, *([] if CONTROL else ["--no-publish"])))
    if not CONTROL:
        rig.must("promote", "m", 3)
    rig.must("rollback", "m")
    before = states()
    if before[3] != "rolled-back":
        raise CannotJudge(str(before))
    promote = rig.run("promote", "m")
    return states()[
        3
    ] == "current", f"with {before}, promote exited {promote.code}: {promote.out.strip()}"


main(case)
