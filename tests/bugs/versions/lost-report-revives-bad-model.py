#!/usr/bin/python3
"""A version was rolled back as bad. After report.json is damaged, the advised `rollback` must not bring it back."""

import os

import rig
from rig import CONTROL, last_line, main, night


def case():
    days = rig.nights(4, 5000)
    for day in days[:3]:
        rig.must(*night(day, "m"))
    rig.must("rollback", "m")  # Version 3 is bad.
    if not CONTROL:
        open(
            rig.path("m", "report.json"), "w"
        ).close()  # As a power cut just after the rollback leaves it on nginx.
    _, text = rig.outcome("rollback", "m")
    revived = rig.versions("m").get(3) == "current"

    rig.must(*night(days[0], "n"))
    if not CONTROL:
        os.remove(rig.path("n", "report.json"))
    code, _ = rig.outcome(*night(days[1], "n"))
    forgot = code == 0 and "already holds" not in rig.run(*night(days[0], "n")).text
    return revived or forgot, (
        f"the rolled-back version is {'' if revived else 'not '}current again ({last_line(text)}); "
        f"the night after a one-night model lost its report gave exit {code} and {'forgot' if forgot else 'kept'} that night"
    )


main(case)
