#!/usr/bin/python3
"""A tower that is frozen with requires_grad_(False) goes on changing, if it has an nt.Embedding.

A module freezes its table for the second night, as in PyTorch: `self.site.requires_grad_(False)`.
That is how one keeps the vectors that a search index already holds. The call does nothing and says
nothing. The night exits 0, and the published vectors have moved. An nn.Embedding would have kept them.

Kind: wrong answer
--control: the module detaches the vectors in forward instead.
"""

import json
import math
import os
import random

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import json, sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self, freeze: bool = False):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)
        self.detaches = freeze and {rig.CONTROL}
        if freeze and not self.detaches:
            self.site.requires_grad_(False)

    def forward(self, batch):
        site = self.site(batch, "site")
        site = site.detach() if self.detaches else site
        return site + self.out((self.price(batch) - 100) / 10) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    rows = dict(site=[f"s{{n}}" for n in range(10)], price=[100] * 10)
    print(json.dumps(scorer.apply(scorer.module.site, rows).ravel().tolist()))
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
night("night1.csv", 20_000, 1)
night("night2.csv", 20_000, 2)
words = ["--out", "model", "--init", "model", "--learning-rate", 0.02, "--", PYTHON, "module.py"]
rig.must("run", "job.toml", "--data", "night1.csv", *words)
before = np.array(json.loads(rig.must("module.py", "score", program=PYTHON).out))
job = rig.run("run", "job.toml", "--data", "night2.csv", "--param", "freeze=true", *words)
if job.code == 2 and not rig.CONTROL:
    rig.end(0, f"the frozen table was refused: {rig.said(job)}")
if job.code != 0:
    rig.give_up(rig.said(job))
after = np.array(json.loads(rig.must("module.py", "score", program=PYTHON).out))
rig.end(
    (before != after).any(),
    f"{(before != after).sum()} of 10 frozen vectors changed, by up to {abs(after - before).max():.3f}",
)
