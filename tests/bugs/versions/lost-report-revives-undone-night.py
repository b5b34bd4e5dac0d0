#!/usr/bin/python3
"""Mending a lost report.json must not publish a night that a restore and a rollback took back."""

import os
import shutil

import rig
from rig import CONTROL, main, night


def case():
    days = rig.nights(3, 5000)
    for day in days[:2]:
        rig.must(*night(day, "m"))
    shutil.copytree(rig.path("m"), rig.path("backup"))
    rig.must(*night(days[2], "m"))
    if CONTROL:
        shutil.rmtree(rig.path("m"))
    # As `cp -a` or `aws s3 sync` restores it, which delete nothing.
    shutil.copytree(rig.path("backup"), rig.path("m"), dirs_exist_ok=True)
    rig.must("rollback", "m")
    before = rig.versions("m")
    os.remove(rig.path("m", "report.json"))
    rig.must("rollback", "m")
    after = rig.versions("m")
    return after != before, f"before the loss {before}, and once mended {after}"


main(case)
