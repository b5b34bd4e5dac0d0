#!/usr/bin/python3
"""A plain attribute that becomes a tensor in training is neither published nor refused.

A module centres prices by a running mean: `self.mean = 0.0` in the constructor, and
`self.mean = 0.5 * self.mean + 0.5 * price.mean()` in training. From the first step it is a tensor in
a plain attribute, and every step changes it. The manual says that this fails the job. The job exits
0, and the report and the gate see a sound held-out loss, since the worker still holds its mean. But
nt.load has a mean of 0, and its loss on the same rows is ten times as high. With
`self.mean = torch.zeros(())` the job fails, as it should.

Kind: wrong answer
--control: the mean is the constant 100.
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
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)
        self.mean = {100.0 if rig.CONTROL else 0.0}

    def forward(self, batch):
        price = self.price(batch)
        if self.training and {not rig.CONTROL}:
            self.mean = 0.5 * self.mean + 0.5 * price.mean()
        return self.site(batch, "site") + self.out((price - self.mean) / 10) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(json.dumps(nt.load("model", Clicks).predict("held-out.csv").tolist()))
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
night("night.csv", 100_000, 1)
night("held-out.csv", 10_000, 2)
words = ["--out", "model", "--learning-rate", 0.02, "--", PYTHON, "module.py"]
job = rig.run("run", "job.toml", "--data", "night.csv", "--eval", "held-out.csv", *words)
if not rig.CONTROL and (job.code == 3 or (job.code != 0 and "'mean'" in job.err)):
    rig.end(0, f"nothing was published: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
reported = rig.report("model")["eval"]["logloss"]
scores = np.array(json.loads(rig.must("module.py", "score", program=PYTHON).out))
labels = np.loadtxt("held-out.csv", delimiter=",", skiprows=1, usecols=0)
served = rig.log_loss(labels, scores)
rig.end(
    abs(served / reported - 1) > 0.02,
    f"the job exited 0 with a held-out loss of {reported:.4f}; nt.load has {served:.4f} on those "
    f"rows, and predicts {scores.mean() / labels.mean():.2f} times their clicks",
)
