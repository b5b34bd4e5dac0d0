#!/usr/bin/python3
"""After report.json is damaged and `rollback` has mended it, the folder must still keep --keep versions."""

import rig
from rig import CONTROL, main, night


def case():
    days = rig.nights(8, 5000)
    rig.must(*night(days[0], "m", "--keep", 30))
    for day in days[1:7]:
        rig.must(*night(day, "m"))
    if not CONTROL:
        open(rig.path("m", "report.json"), "w").close()  # As a power cut leaves it on nginx.
        rig.must("rollback", "m")
    before = rig.versions("m")
    rig.must(*night(days[7], "m"))
    gone = sorted(set(before) - set(rig.versions("m")))
    return (
        gone,
        f"with --keep 30 and {len(before)} versions, the next night deleted versions {gone}",
    )


main(case)
