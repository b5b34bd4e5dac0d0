#!/usr/bin/python3
"""Jobs fail for state that training is said to have changed, though no scorer's answer depends on it.

`Cached` counts its calls, and in eval mode keeps its transposed weights in a dict. `Faded` fades a
part in during training, and its train() tells the part to stop that for scoring. Both score in plain
PyTorch as a new module with their weights does, and 0.4.0 trained them.

--control: neither counts its calls.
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

class Cached(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 4)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(5, 1, bias=False)
        self.calls = 0
        self.cache = dict()

    def forward(self, batch):
        self.calls += {not rig.CONTROL}
        x = torch.cat([self.site(batch, "site"), self.price(batch)], 1)
        if self.training:
            return self.out(x) + batch.base_odds
        if not self.cache:
            self.cache["weights"] = self.out.weight.t().clone()
        return x @ self.cache["weights"] + batch.base_odds

class Fade(nn.Module):
    def __init__(self):
        super().__init__()
        self.fades, self.calls = True, 0

    def forward(self, x):
        self.calls += {not rig.CONTROL}
        return x * min(self.calls / 5, 1) if self.fades else x

class Faded(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.fade = Fade()

    def train(self, mode=True):
        self.fade.fades = mode
        return super().train(mode)

    def forward(self, batch):
        return self.site(batch, "site") + self.fade(self.price(batch)) + batch.base_odds

nt.train(globals()[sys.argv[1]])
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
failed = []
for name in ("Cached", "Faded"):
    job = rig.run("run", "job.toml", "--data", "night1.csv", "--out", name, *words[2:], name)
    if job.code != 0 and "training changed" not in job.err:
        rig.give_up(rig.said(job))
    if job.code != 0:
        failed.append(f"{name}: {job.last}")
rig.end(bool(failed), "; ".join(failed) or "both were published")
