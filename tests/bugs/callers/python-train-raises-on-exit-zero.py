#!/usr/bin/python3
"""nightjar.train raises TrainingError although the command exits 0.

Kind: FALSE REFUSAL.

An hourly task calls nightjar.train(..., only_new=True) on a growing folder. Until the first file has
arrived, the command says that nothing was trained, and exits 0. Python raises TrainingError with the
exit_code 0, so the task counts as failed.

Promise: docs/reference/serving.md says that any exit code but 0 raises, and
docs/reference/growing-folders.md that a run without new files exits 0.

--control: one file has arrived.
"""

import os

import numpy as np
import rig

import nightjar

rig.begin(60)
os.mkdir("logs")
if rig.CONTROL:
    rng = np.random.default_rng(0)
    ads = rng.integers(0, 100, 10_000)
    rig.write_csv("logs/1.csv", {"ad": rig.named("a", ads), "click": rig.clicks(rng, ads / 50 - 3)})
try:
    nightjar.train(data="logs", only_new=True, format="csv", label="click", init="m", out="m")
except nightjar.TrainingError as error:
    rig.conclude(
        error.exit_code == 0, f"TrainingError with the exit code {error.exit_code}: {error}"
    )
rig.conclude(False, "the call returned")
