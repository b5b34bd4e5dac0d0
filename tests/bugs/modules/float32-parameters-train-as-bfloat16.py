#!/usr/bin/python3
"""With bfloat16=False, training still sees every matrix rounded to bfloat16, and scoring does not.

A module learns the places of two shops, as a float32 parameter of shape (2, 2), which starts at the
true latitudes and longitudes. In training, `forward` never sees those: 139.69 is 140 and 135.5 is
136, since bfloat16 has only whole numbers there. The servers apply those gradients to the exact
values, and the scorer uses the exact values. The job exits 0 with a held-out loss that is far above
that of the same module with the same four numbers in a vector. A float64 matrix is rounded alike.
No page says that parameters are rounded.

Kind: wrong answer
--control: the parameter has the shape (4,), and `forward` views it as (2, 2).
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
SHOPS = [[35.68, 139.69], [34.69, 135.5]]
MODULE = f"""
import json, sys, torch
import nightjar.torch as nt
from torch import nn

START = torch.tensor({SHOPS})

class Near(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.place = nt.Numbers(["lat", "lon"])
        self.shops = nn.Parameter(START{".flatten()" if rig.CONTROL else ""}.clone())
        self.out = nn.Linear(2, 1)
        nn.init.constant_(self.out.weight, 3)
        nn.init.constant_(self.out.bias, -1)

    def forward(self, batch):
        if self.training:
            with open("seen", "a") as file:
                print(self.shops.flatten().tolist(), file=file)
        squares = (self.place(batch)[:, None] - self.shops.view(2, 2)).square().sum(2)
        return self.out((-squares / 0.04).exp()) + self.site(batch, "site") + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Near, bfloat16=False)
else:
    print(nt.load("model", Near).module.shops.flatten().tolist())
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,lat,lon\n"]
    for _ in range(count):
        site, shop = draw.randrange(10), draw.choice(SHOPS)
        north, east = draw.gauss(0, 0.2), draw.gauss(0, 0.2)
        margin = 0.3 * site - 4 + 3 * math.exp(-(north**2 + east**2) / 0.04)
        click = int(draw.random() < 1 / (1 + math.exp(-margin)))
        lines.append(f"{click},s{site},{shop[0] + north:.4f},{shop[1] + east:.4f}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night.csv", 200_000, 1)
night("test.csv", 30_000, 2)
words = ["--data", "night.csv", "--eval", "test.csv", "--out", "model"]
job = rig.run("run", "job.toml", *words, "--", PYTHON, "module.py")
if job.code not in (0, 3):
    rig.give_up(rig.said(job))
first, made = json.loads(open("seen").readline()), sum(SHOPS, [])
held_out = next((line for line in job.text.splitlines() if "Held-out" in line), job.last)
rig.end(
    max(abs(seen - own) for seen, own in zip(first, made, strict=False)) > 1e-3,
    f"the constructor made {made}, and the first step saw {[round(x, 2) for x in first]}. The job "
    f"exited {job.code}. {held_out}",
)
