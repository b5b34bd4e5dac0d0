#!/usr/bin/python3
"""--out names a folder whose only content is the user's own versions/1.json to 3.json. --control calls them v1.json to v3.json."""

import os

import rig
from rig import CONTROL, main, night


def case():
    days = rig.nights(1)
    names = [f"m/versions/{'v' if CONTROL else ''}{n}.json" for n in (1, 2, 3)]
    for name in names:
        rig.write(name, '{"schema": "kept by hand"}\n')
    code, text = rig.outcome(*night(days[0], "m"))
    gone = [
        name
        for name in names
        if not os.path.exists(rig.path(name)) or "by hand" not in open(rig.path(name)).read()
    ]
    return bool(gone), f"exit {code}; of the user's 3 files, these are gone: {gone}"


main(case)
