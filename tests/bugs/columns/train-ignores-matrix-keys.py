#!/usr/bin/python3
"""Under `train`, a [[matrix]] table has width, rule and init-scale. They must be obeyed or refused. --control leaves them out."""

import json

import rig
from rig import CONTROL, last_line, main


def case():
    days = rig.nights(1)
    columns = [f"I{n}" for n in range(1, 14)] + [f"C{n}" for n in range(1, 27)]
    rig.write(
        "job.toml",
        f'[[matrix]]\nname = "all"\ncolumns = {json.dumps(columns)}\n'
        + ("" if CONTROL else 'width = 8\nrule = "sum"\ninit-scale = 0.1\n'),
    )
    code, text = rig.outcome(
        "train", "job.toml", "--format", "criteo", "--data", days[0], "--out", "m"
    )
    if code != 0:
        return False, last_line(text)
    spec = rig.report("m")["model"]["job"]["matrices"][0]
    return not CONTROL and spec[
        "width"
    ] != 8 and "width" not in text, f"exit 0; width {spec['width']}, rule {spec['rule']}"


main(case)
