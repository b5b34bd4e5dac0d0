#!/usr/bin/python3
"""A job fails after all its training if it has a --param of a new kind and follows a model of 0.4.0.

The module now has an argument of type Path. Workers train with a Path. But to score the previous
model for the gate, they give the same constructor the text. It raises, in every attempt. An Enum, or
a number whose type comes from the base class, is text there too. The model is in
tests/released/0.4.0-subsets.tar.xz.

--control: this build trains the previous model.
"""

import os
import tarfile

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
TONIGHT = """
from pathlib import Path
import nightjar.torch as nt
from module import Clicks

def make(settings: Path):
    return Clicks(late=settings.read_text() == "late")

nt.train(make)
"""

rig.begin(400)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
with tarfile.open(f"{rig.ROOT}/tests/released/0.4.0-subsets.tar.xz") as archive:
    archive.extractall()
rig.write("tonight.py", TONIGHT)
rig.write("settings.txt", "early")
model = "new" if rig.CONTROL else "early"
words = ["run", "job.toml", "--out", model, "--init", model, "--workers", 1]
if rig.CONTROL:
    rig.must(*words, "--data", "night1.csv", "--", PYTHON, "module.py")
words += ["--data", "night2.csv", "--eval", "held-out.csv", "--param", "settings=settings.txt"]
job = rig.run(*words, "--", PYTHON, "tonight.py", seconds=350)
if job.code != 0 and "'str' object has no attribute" not in job.err:
    rig.give_up(rig.said(job))
rig.end(job.code != 0, f"the night exited {job.code}: {job.last}")
