#!/usr/bin/python3
"""An in-place operation on what nt.Embedding returns fails the job, though nn.Embedding allows it.

The manual's module gets nn.Dropout(0.1, inplace=True) after its Flatten. Every worker crashes with
"a view of a leaf Variable that requires grad is being used in an in-place operation", and the job
exits 1. `x += positions`, `x *= scale`, `x[mask] = 0` and ReLU(inplace=True) are the same operation.

Kind: false refusal
--control: inplace=False.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = f"""
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding(["site"], 16)
        self.network = nn.Sequential(
            nn.Flatten(), nn.Dropout(0.1, inplace={not rig.CONTROL}), nn.Linear(16, 1)
        )

    def forward(self, batch):
        return self.network(self.embedding(batch)) + batch.base_odds

nt.train(Clicks)
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(MEAN, 10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (price - MEAN) / 10))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night.csv", 50_000, 1)
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code != 0 and "in-place" not in job.err:
    rig.give_up(rig.said(job))
rig.end(job.code != 0, f"the job exited {job.code}: {job.last}")
