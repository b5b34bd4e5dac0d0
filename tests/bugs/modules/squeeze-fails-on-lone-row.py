#!/usr/bin/python3
"""A forward that ends in .squeeze() fails the night whose last step happens to have one row.

Its scorer also fails on a single row, where PyTorch gives a number.

Kind: false refusal
--control: it ends in .squeeze(1).
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 4)
        self.out = nn.Linear(4, 1)

    def forward(self, batch):
        if self.training and len(batch) == 1:
            open("lone", "w").close()
        return self.out(self.site(batch, "site")).squeeze({1 if rig.CONTROL else ""}) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks, batch_rows=2)
else:
    scorer = nt.load("m", Clicks)
    print(*scorer.predict(dict(site=["s1"])), scorer.predict(dict(site=["s1", "s2"]))[0])
"""


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rng = np.random.default_rng(1)
    site = rng.integers(0, 10, 501)
    rig.write_csv("night.csv", dict(click=rig.clicks(rng, site / 3 - 2), site=rig.named("s", site)))
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
    rig.write("clicks.py", MODULE)
    job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "m", "--", PYTHON, "clicks.py")
    if not os.path.exists("lone"):
        raise rig.CannotJudge(f"no batch had one row: {rig.said(job)}")
    last = job if job.code != 0 else rig.run("clicks.py", "score", program=PYTHON)
    if last.code != 0:
        if "must return log odds of shape" not in last.err:
            raise rig.CannotJudge(rig.said(last))
        return True, last.last
    alone, among_others = map(float, last.out.split())
    return abs(alone - among_others) > 1e-5, f"a row scores {alone} alone, and else {among_others}"


rig.main(case)
