#!/usr/bin/python3
"""Release 0.4.0 kept no fingerprint of a night whose worker had its own parser. Half of its rows come again, and must
not be trained twice. While its files are there, a new night needs no option. Once they have gone, it needs one once.

--control: only new rows come.
"""

import shutil

import rig


def night(day, first, *more):
    return rig.follow_old_night(day, {"east": range(first, first + 600)}, *more).code


def case():
    with rig.scratch():
        rig.unpack_old_night()
        kept = [night("tue", 2000)]
        if rig.CONTROL:
            return kept != [0], f"the new night exits {kept}"
        shutil.rmtree("mon")
        kept.append(night("again", 1300))
    rig.unpack_old_night()
    shutil.rmtree("mon")
    gone = [night("again", 1300), night("tue", 2000, "--accept=uncompared"), night("wed", 3000)]
    return (kept, gone) != ([0, 2], [2, 0, 0]), f"exits {kept}, and {gone} without the old files"


rig.main(case)
