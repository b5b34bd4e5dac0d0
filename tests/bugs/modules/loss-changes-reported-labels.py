#!/usr/bin/python3
"""A loss that changes its labels in place also changes the labels by which the job reports its loss.

An own loss begins with `labels[labels == 0] = -1`, and is then the ordinary log loss. The model is
as good as any. But the training loss that the gate judges and records is that of labels of -1.

Kind: wrong answer
--control: the loss changes a copy.
"""

import json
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
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        return self.site(batch, "site") + batch.base_odds

def loss(outputs, labels):
    labels = labels{".clone()" * rig.CONTROL}
    labels[labels == 0] = -1
    return nn.functional.soft_margin_loss(outputs, labels, reduction="none")

nt.train(Clicks, loss=loss)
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
night("night.csv", 60_000, 1)
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code == 3:
    rig.end(1, f"the gate refused a sound model: {rig.said(job)}")
if job.code != 0:
    rig.give_up(rig.said(job))
relative = json.load(open("model/report.json"))["gate"]["nights"][-1]["relative_loss"]
rig.end(
    not 0.88 < relative < 0.98,
    f"the gate recorded a loss of {relative:.3f} times a constant's; the best possible is about 0.92",
)
