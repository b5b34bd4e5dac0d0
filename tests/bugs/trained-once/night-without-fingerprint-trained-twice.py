#!/usr/bin/python3
"""Release 0.4.0 kept no fingerprint of a night whose worker had its own parser. Half of its rows come again, and must
not be trained twice. The series goes on after one `--accept uncompared`.

--control: only new rows come.
"""

import rig


def night(day, first, *more):
    return rig.follow_old_night(day, {"east": range(first, first + 600)}, *more).code


def case():
    rig.unpack_old_night()
    codes = [] if rig.CONTROL else [night("again", 1300)]
    codes += [night("tue", 2000, "--accept=uncompared"), night("wed", 3000)]
    return codes != [2, 0, 0][rig.CONTROL :], f"the nights exit {codes}"


rig.main(case)
