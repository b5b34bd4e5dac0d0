#!/usr/bin/python3
"""A BatchNorm inside a part that torch.jit.script has compiled fails the job.

The module's tower is torch.jit.script(nn.Sequential(nn.BatchNorm1d(1), nn.Linear(1, 1))). The job
fails at its first step: "the module changed 'tower.0.num_batches_tracked' in training. Only the
running statistics of BatchNorm and InstanceNorm can be merged". It is one of those. A scripted tower
without BatchNorm trains.

Kind: false refusal
--control: the tower is not scripted.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        tower = nn.Sequential(nn.BatchNorm1d(1), nn.Linear(1, 1))
        self.tower = {"tower" if rig.CONTROL else "torch.jit.script(tower)"}

    def forward(self, batch):
        return self.site(batch, "site") + self.tower(self.price(batch)) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(nt.load("model", Clicks).module.state_dict()["tower.0.running_mean"].item())
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(100, 10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (price - 100) / 10))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
rig.ENV["PYTHONWARNINGS"] = "ignore"
night("night.csv", 100_000, 1)
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code == 2 and "script" in job.err.lower() and not rig.CONTROL:
    rig.end(0, f"scripted parts are refused at once: {rig.said(job)}")
if job.code != 0:
    rig.end(1 if "tower.0." in job.err else 2, f"exit {job.code}: {job.last}")
mean = float(rig.must("module.py", "score", program=PYTHON).out)
rig.end(mean < 50, f"the published running mean is {mean:.1f}, and the prices' is 100")
