#!/usr/bin/python3
"""Release 0.2.0 left no copy of report.json, so nothing else records its rollbacks. After that file is lost,
`rollback` must not publish a night that was taken back. --control: the copies are there."""

import glob
import os

import rig
from rig import CONTROL, main


def case():
    def lose_report():
        for copy in [] if CONTROL else glob.glob(rig.path("m/versions/*.copy")):
            os.remove(copy)
        os.remove(rig.path("m/report.json"))

    def current():
        return [number for number, state in rig.versions("m").items() if state == "current"]

    for number in range(3):
        rig.must(*rig.counted(number, "m"))
    rig.must("rollback", "m")
    lose_report()
    if rig.run("rollback", "m").code != 0:
        rig.must("rollback", "m", 2)
    if current() != [2] or rig.versions("m").get(3) != "rolled-back":
        return True, f"version 3 was rolled back, and now: {rig.versions('m')}"
    rig.must(*rig.counted(3, "m"))
    lose_report()
    rig.must("rollback", "m", 4)
    rig.must("rollback", "m")
    return current() != [2], f"a rollback from version 4 went to {current()}"


main(case)
