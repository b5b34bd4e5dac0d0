#!/usr/bin/python3
"""The report and the gate score a module otherwise than nt.load does, if its eval() folds weights.

A LoRA layer commonly adds its update into the frozen weight in train(False), and then skips the
update in `forward`. In PyTorch and in nt.load, the weights are loaded and then eval() is called,
which is right. A worker loads the weights again for each piece that it scores, while the module is
still in eval mode, which undoes the folding. So the reported held-out loss is that of the untrained
layer: 0.60, where the published model has 0.53. The gate and --max-loss judge by that number.

Kind: wrong answer
--control: the layer does not fold.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = f"""
import sys, numpy, torch
import nightjar.torch as nt
from torch import nn

class Adapted(nn.Module):
    def __init__(self, inputs):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(1, inputs) / 10, requires_grad=False)
        self.down = nn.Parameter(torch.randn(2, inputs) / 2)
        self.up = nn.Parameter(torch.zeros(1, 2))
        self.folded = False

    def train(self, mode=True):
        if {not rig.CONTROL} and self.folded == mode:
            self.weight.data += (-1 if mode else 1) * (self.up @ self.down).detach()
            self.folded = not mode
        return super().train(mode)

    def forward(self, inputs):
        return inputs @ (self.weight if self.folded else self.weight + self.up @ self.down).T

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.layer = Adapted(1)

    def forward(self, batch):
        return self.site(batch, "site") + self.layer(self.price(batch) / 10 - 10) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scores = nt.load("model", Clicks).predict("test.csv").astype(float)
    clicks = [line[0] == "1" for line in list(open("test.csv"))[1:]]
    print(-numpy.log(numpy.where(clicks, scores, 1 - scores)).mean())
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
night("night.csv", 100_000, 1)
night("test.csv", 30_000, 2)
words = ["--data", "night.csv", "--eval", "test.csv", "--out", "model", "--learning-rate", 0.02]
rig.must("run", "job.toml", *words, "--", PYTHON, "module.py")
true = float(rig.must("module.py", "score", program=PYTHON).out)
reported = json.load(open("model/report.json"))["eval"]["logloss"]
rig.end(
    abs(reported - true) > 1e-4,
    f"the report's held-out loss is {reported:.4f}, and nt.load has {true:.4f} on the same rows",
)
