#!/usr/bin/python3
"""A night is refused after training, since it repeats a file. `cancel --discard` then warns that a file is missing
from --out and that every machine must see the same folder, though `train` has removed that file itself.

--control: the night is refused for its loss.
"""

import shutil

import rig


def case():
    first, second = rig.nights(2)
    rig.must(*rig.night(first, "m", "--state=state"))
    if rig.CONTROL:
        more, code = ["--eval=gen/test", "--max-loss=0.01"], 3
    else:
        more, code = ["--data", shutil.copy(first, "copy.tsv")], 2
    rig.must(*rig.night(second, "m", "--state=state", *more), code=code)
    cancel = rig.must("cancel", "--discard", "--state=state")
    return "is missing" in cancel.err, cancel.text


rig.main(case)
