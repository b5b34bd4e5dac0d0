#!/usr/bin/python3
"""A folder keeps 7 versions, and has three refused ones. A `--no-publish --keep 1` job publishes nothing, so it
may only raise that number, and must delete none of them. --control: it has no --keep."""

import rig
from rig import CONTROL, main, night


def case():
    days = rig.nights(5, rows=10000)
    rig.must(*night(days[0], "m", "--keep", 7))
    for day in days[1:4]:
        rig.must(*night(day, "m", "--eval", rig.path("gen/test"), "--max-loss", 0.0001), code=3)
    before = rig.versions("m")
    rig.must(*night(days[4], "m", "--no-publish", *([] if CONTROL else ["--keep", 1])))
    after = rig.versions("m")
    return not before.keys() <= after.keys(), f"{before} became {after}"


main(case)
