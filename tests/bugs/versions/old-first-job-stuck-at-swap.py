#!/usr/bin/python3
"""Release 0.2.0 left a folder's first job between writing versions/1.json and report.json.

The same command should resume it. That release's versions had no checksum, which --control leaves
in. Once report.json has really been lost, every job must be refused. Needs a C compiler.
"""

import glob
import json
import os

import rig
from rig import CONTROL, last_line, main


def case():
    model = rig.path("m")
    words = rig.counted(1, model)
    rig.interrupt_at_rename("report.json", *words)
    if not CONTROL:
        with open(model + "/versions/1.json") as file:
            version = json.load(file)
        del version["checksum"]
        with open(model + "/versions/1.json", "w") as file:
            json.dump(version, file)
    code, text = rig.outcome(*words)
    if code != 0 or "Resuming job" not in text or rig.rows(model) != 1000:
        return True, f"exit {code}: {last_line(text)}"
    if CONTROL:
        return False, "it resumed"
    for path in [model + "/report.json", *glob.glob(model + "/versions/*.copy")]:
        os.remove(path)
    later = [words, rig.counted(2, model), rig.counted(2, model, "--fresh")]
    refused = ["though it has before" in rig.run(*command).text for command in later]
    return not all(refused), f"it resumed; refused after the loss of report.json: {refused}"


main(case)
