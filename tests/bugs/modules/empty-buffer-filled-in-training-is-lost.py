#!/usr/bin/python3
"""A buffer that starts empty and is filled in training is dropped, and the job does not fail.

The module takes its scale from its first batch, into a buffer made with torch.empty(0). Changing a
buffer must fail the job. It exits 0. The gate's module takes another scale from the rows that it
scores, and a scorer's from the made-up rows, so `load` refuses the model that is now current.

--control: the constructor fills the buffer.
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

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.slope = nn.Parameter(torch.full([1], 2.0))
        self.register_buffer("scale", torch.{"full([1], 3.0)" if rig.CONTROL else "empty(0)"})

    def forward(self, batch):
        price = self.price(batch)
        if self.scale.numel() == 0:
            self.scale = price.abs().amax(0)
        return self.site(batch, "site") + self.slope * price / self.scale + batch.base_odds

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
if job.code in (1, 2) and "'scale'" in job.err and not rig.CONTROL:
    rig.end(0, f"the job failed, and named the cause: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
scored = rig.run("module.py", "score", program=PYTHON)
if scored.code != 0 and "does not compute" not in scored.err:
    rig.give_up(rig.said(scored))
rig.end(scored.code != 0, f"the job exited 0, and its scorer {scored.code}: {scored.last}")
