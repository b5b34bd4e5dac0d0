#!/usr/bin/python3
"""A module that 0.4.0 published loads with the same code and no error, and scores far worse.

Its constructor has the usual loop, xavier_uniform_ over self.parameters(), and then draws a list of
index tensors from PyTorch's generator, which the manual of 0.4.0 says is seeded for that.
tests/released/0.4.0-subsets.tar.xz holds the program, and the models that 3b752781 trained with it.

--control: the list is drawn before the loop.
"""

import json
import math
import os
import tarfile
from pathlib import Path

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODEL = "early" if rig.CONTROL else "late"

rig.begin(400)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
with tarfile.open(f"{rig.ROOT}/tests/released/0.4.0-subsets.tar.xz") as archive:
    archive.extractall()
reported = json.loads(Path(MODEL, "report.json").read_text())["eval"]["logloss"]
scores = json.loads(rig.must("module.py", MODEL, program=PYTHON).out)
rows = zip(scores, Path("held-out.csv").read_text().splitlines()[1:], strict=True)
loss = -sum(math.log(score if line[0] == "1" else 1 - score) for score, line in rows) / len(scores)
rig.end(
    abs(loss - reported) > 1e-4,
    f"0.4.0 reported a held-out loss of {reported:.4f}, and the scorer now has {loss:.4f}",
)
