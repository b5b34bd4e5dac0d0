#!/usr/bin/python3
"""A module with 5 million frozen values is refused for having "over 16777216 values".

The manual allows 16 million. This module has a frozen, pretrained table of 50,000 by 100, and 101
other values. It is refused with "the module has over 16777216 values, which all travel in each
step", and neither half is true: a frozen table travels once. The advice, a nightjar.torch.Embedding,
cannot hold pretrained values. A trained vector of over 1,048,576 values is refused too, as "its width".

Kind: false refusal
--control: the table has 10,000 rows.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = f"""
import torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.words = nn.Embedding.from_pretrained(torch.randn({10_000 if rig.CONTROL else 50_000}, 100))
        self.out = nn.Linear(100, 1)

    def forward(self, batch):
        word = self.words(self.price(batch, "price").long())
        return self.site(batch, "site") + self.out(word) + batch.base_odds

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
if job.code not in (0, 2):
    rig.give_up(rig.said(job))
rig.end("over 16777216 values" in job.err, f"the job exited {job.code}: {job.last}")
