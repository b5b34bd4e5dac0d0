#!/usr/bin/python3
"""`nt.load` refuses a module's own model when it is called under torch.no_grad() or inference_mode().

The module has a layer under nn.utils.weight_norm, and its scoring function has the usual
@torch.no_grad(). The code is the one that trained, but load says that it is not.

--control: gradients are on during the load.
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
        self.site = nt.Embedding("site", 4)
        self.price = nt.Numbers("price")
        self.out = nn.utils.weight_norm(nn.Linear(5, 1))

    def forward(self, batch):
        return self.out(torch.cat([self.site(batch, "site"), self.price(batch)], 1)) + batch.base_odds

@torch.{"enable_grad" if rig.CONTROL else "no_grad"}()
def score():
    print(nt.load("model", Clicks).predict(dict(site=["s5"], price=[1.0])))

nt.train(Clicks) if len(sys.argv) == 1 else score()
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
rig.must("run", "job.toml", "--data", "night1.csv", *words)
scored = rig.run("module.py", "score", program=PYTHON)
if scored.code != 0 and "the module is not the one" not in scored.err:
    rig.give_up(rig.said(scored))
rig.end(scored.code != 0, f"the scorer exited {scored.code}: {scored.last}")
