#!/usr/bin/python3
"""One byte of the current model's weights changes on disk, so that it no longer loads.
`nightjar_model_readable` must fall to 0. --control changes nothing."""

import glob
import json
import os
import re

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 20000)
    rig.must("train", "--data", "days/1/train", "--format", "criteo", "--out", "model")
    if not CONTROL:
        with open(
            max(glob.glob(rig.path("model/**/*.weights"), recursive=True), key=os.path.getsize),
            "r+b",
        ) as f:
            data = f.read()
            f.seek(len(data) // 2)
            f.write(bytes([data[len(data) // 2] ^ 1]))
    loads = rig.run("eval", "model", "--data", "days/1/train")
    readable = re.search(
        r"^nightjar_model_readable\S* (\S+)", rig.must("metrics", "model").out, re.M
    )[1]
    listed = rig.must("versions", "model", "--json").out
    again = rig.run("train", "--data", "days/1/train", "--format", "criteo", "--out", "model")
    return loads.code != 0 and float(readable) == 1, (
        f"eval exits {loads.code} ({loads.last[-60:]}); model_readable is {readable}; versions gives "
        f"damage={json.loads(listed)[0].get('damage')}; the same train exits {again.code} ({(again.out + again.err).strip()[:70]})"
    )


main(case)
