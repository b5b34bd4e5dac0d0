#!/usr/bin/python3
"""A healthy `fm` job with large steps is resized from 6 servers to 2. A whole step's factors would then
exceed what one read may take from a server. The job must train on.

In the control the job shrinks to 5 servers.
"""

import numpy as np
import rig

ROWS = 60_000
rig.begin(240)
rng = np.random.default_rng(1)
columns = {f"c{n}": rig.named("v", rng.integers(0, 60_000, ROWS)) for n in range(40)}
rig.write_csv("night.csv", {"click": rng.integers(0, 2, ROWS), **columns})
night = ["train", "--data", "night.csv", "--format", "csv", "--label", "click", "--model", "fm"]
night += ["--rank", 256, "--weights", 2_000_000, "--step-rows", 20_000, "--epochs", 200]
night += ["--servers", 6, "--replicas", 2, "--workers", 1, "--out", "model", "--state", "state"]


def trains_on(command, rows):
    """The job's rows once they exceed these, or 0 if its command ends first."""

    def outcome():
        now = rig.status("--state", "state").get("rows_trained", 0)
        return [0] if command.code is not None else now > rows and [now]

    return rig.until(outcome, 90, "training", every=0.2)[0]


command = rig.start(*night)
before = trains_on(command, 20_000) or rig.give_up(command.last)
resize = rig.run("resize", "--state", "state", "--servers", 5 if rig.CONTROL else 2)
if trains_on(command, before + 100_000):
    rig.conclude(False, f"resize exited {resize.code}, and the job trains on")
back = rig.run("resize", "--state", "state", "--servers", 6)
rig.conclude(
    True,
    f"after {before} rows, resize exited {resize.code}; {command.last}. Resizing back: {back.last}",
)
