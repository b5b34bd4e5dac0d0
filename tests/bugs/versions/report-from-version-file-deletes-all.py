#!/usr/bin/python3
"""A lost report.json that is put back from versions/N.json must not cost the kept versions."""

import os
import shutil

import rig
from rig import CONTROL, main, night


def case():
    days = rig.nights(5, 5000)
    for day in days[:4]:
        rig.must(*night(day, "m", "--keep", 30))
    os.remove(rig.path("m", "report.json"))
    if CONTROL:
        rig.must("rollback", "m")
    else:
        shutil.copy(rig.path("m", "versions", "4.json"), rig.path("m", "report.json"))
    code, _ = rig.outcome(*night(days[4], "m"))
    gone = [n for n in range(1, 5) if not os.path.exists(rig.path("m", "versions", f"{n}.json"))]
    return gone, f"with --keep 30, the next night gave exit {code} and deleted versions {gone}"


main(case)
