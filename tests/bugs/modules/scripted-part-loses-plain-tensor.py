#!/usr/bin/python3
"""A plain tensor of a part under torch.jit.script is not published.

The part holds a random projection, drawn with NumPy. Each worker keeps a projection of its own, and
the job fails without naming it.

Kind: false refusal
--control: the part is not scripted.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import json, sys, torch
import nightjar.torch as nt
from torch import nn
import numpy as np

class Projection(nn.Module):
    def __init__(self):
        super().__init__()
        self.matrix = torch.from_numpy(np.random.randn(8, 8) / 3).float()

    def forward(self, x):
        return x + x @ self.matrix

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 7)
        self.price = nt.Numbers("price")
        self.projection = {"" if rig.CONTROL else "torch.jit.script"}(Projection())
        self.out = nn.Linear(8, 1)

    def forward(self, batch):
        price = self.price(batch)
        return self.out(self.projection(torch.cat([self.site(batch, "site"), price], 1))) + price + batch.base_odds

nt.train(Clicks) if len(sys.argv) == 1 else nt.load("model", Clicks)
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(0, 1)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - price))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(400)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night1.csv", 8000, 1)
words = ["--out", "model", "--workers", 1, "--learning-rate", 0.02, "--", PYTHON, "module.py"]
job = rig.run("run", "job.toml", "--data", "night1.csv", *words)
if job.code in (1, 2) and "'projection" in job.err and not rig.CONTROL:
    rig.end(0, f"the job failed, and named the cause: {job.last}")
if job.code == 1 and "other scores in this process" in job.err:
    rig.end(1, f"the job failed: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
scored = rig.run("module.py", "score", program=PYTHON)
if scored.code != 0 and "does not compute" not in scored.err:
    rig.give_up(rig.said(scored))
rig.end(scored.code != 0, f"the job exited 0, and its scorer {scored.code}: {scored.last}")
