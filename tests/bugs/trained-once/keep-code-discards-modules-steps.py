#!/usr/bin/python3
"""`run --keep-code` throws an interrupted PyTorch job away, with no word of it.

The job is stopped by Ctrl-C after some saved steps. Then one constant in the module's file is changed.
The manual says that the command now exits 2, and that --keep-code goes on with the job's own code. But
with or without that option, it starts a new job with the new code.

--control: the changed file is a log.
"""

import os

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import itertools, os, time
import nightjar.torch as nt
from torch import nn

calls = itertools.count()

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        while next(calls) > 30 and not os.path.exists(os.environ["WORK"] + "/go"):
            open(os.environ["WORK"] + "/saved", "w").close()
            time.sleep(0.1)
        return self.site(batch, "site") + batch.base_odds

nt.train(Clicks)
"""


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rig.write("project/module.py", MODULE)
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
    rows = ((int(n % 7 < 2), f"s{n % 21}") for n in range(6000))
    rig.write_rows("night.csv", ["click", "site"], rows)
    words = ["job.toml", "--code=project", "--data=night.csv", "--out=m", "--workers=1"]
    words += ["--servers=2", "--step-rows=100", "--", PYTHON, "module.py"]
    first = rig.start("run", *words)
    rig.until(lambda: os.path.exists("saved"), 280, "some steps", every=0.1)
    rig.stop(first)
    rig.write("go", "")
    rig.write("project/log" if rig.CONTROL else "project/module.py", MODULE.replace("0.1", "0.2"))
    again = rig.start("run", "--keep-code", *words)
    rig.until(lambda: "ing job" in again.err or again.code is not None, 280, "the job", every=0.1)
    if "ing job" not in again.err:
        raise rig.CannotJudge(again.last)
    resumed = "Resuming job" in again.err
    return not resumed, f"--keep-code {'resumed the' if resumed else 'started a new'} job"


rig.main(case)
