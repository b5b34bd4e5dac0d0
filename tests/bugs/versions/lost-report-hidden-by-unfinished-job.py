#!/usr/bin/python3
"""A folder's second job is interrupted, and the folder loses report.json. Like one of 0.2.0, it has
no copy of that, and its version has no checksum. The next night should be told of the loss, and not
to use --fresh. --control leaves the copies. Needs a C compiler."""

import glob
import json
import os

import rig
from rig import CONTROL, last_line, main


def case():
    model, state = rig.path("m"), ["--state", rig.path("s")]
    rig.must(*rig.counted(1, model))
    rig.interrupt_at_rename("2.json", *rig.counted(2, model, *state))
    os.remove(model + "/report.json")
    if not CONTROL:
        for path in glob.glob(model + "/versions/*.copy"):
            os.remove(path)
        with open(model + "/versions/1.json") as file:
            version = json.load(file)
        version.pop("checksum", None)
        with open(model + "/versions/1.json", "w") as file:
            json.dump(version, file)
    code, text = rig.outcome(*rig.counted(3, model, *state))
    return "though it has before" not in text, f"exit {code}: {last_line(text)}"


main(case)
