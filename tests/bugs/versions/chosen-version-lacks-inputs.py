#!/usr/bin/python3
"""A version's list of inputs is damaged or missing, so no night could follow it. `rollback` and `promote` must not
make it current. --control: the lists are whole."""

import glob
import os

import rig
from rig import CONTROL, main


def case():
    for number in range(3):
        rig.must(*rig.counted(number, "m"))
    rig.must(*rig.counted(3, "m", "--no-publish"))
    lists = sorted(glob.glob(rig.path("m/versions/*-trained.inputs")))
    if not CONTROL:
        os.truncate(lists[1], 10)
        os.remove(lists[3])
    stuck = []
    for number, words in enumerate([["promote", "m"], ["rollback", "m", 2], ["rollback", "m"]], 4):
        rig.run(*words)
        if rig.run(*rig.counted(number, "m", "--no-publish")).code != 0:
            stuck.append(words)
    return stuck, f"no night could follow: {stuck}"


main(case)
