#!/usr/bin/python3
"""Loading a model changes the scores of an earlier scorer whose eval() has folded its weights.

The module folds each BatchNorm into the layer before it, once, in eval(). A service loads the model,
scores a row, and loads the model again, as it would a new version or another series. The first
scorer then gives that row another score, with no error. A scorer must keep what it loaded.

--control: eval() does not fold.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import json, sys, torch
import nightjar.torch as nt
from torch import nn

class Block(nn.Module):
    def __init__(self, inputs, outputs):
        super().__init__()
        self.linear = nn.Linear(inputs, outputs)
        self.norm = nn.BatchNorm1d(outputs)

    def train(self, mode=True):
        if {not rig.CONTROL} and not mode and isinstance(self.norm, nn.BatchNorm1d):
            linear, norm, self.norm = self.linear, self.norm, nn.Identity()
            linear.weight, linear.bias = nn.utils.fuse_linear_bn_weights(
                linear.weight, linear.bias, norm.running_mean, norm.running_var, norm.eps, norm.weight, norm.bias
            )
        return super().train(mode)

    def forward(self, x):
        return self.norm(self.linear(x)).relu()

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 4)
        self.price = nt.Numbers("price")
        self.network = nn.Sequential(Block(5, 32), *(Block(32, 32) for _ in range(5)), nn.Linear(32, 1))

    def forward(self, batch):
        return self.network(torch.cat([self.site(batch, "site"), self.price(batch)], 1)) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    torch.set_num_threads(1)
    rows = dict(site=["s0", "s5", "s9"], price=[-2.0, 0.0, 2.0])
    scorers = [nt.load("model", Clicks)]
    first = scorers[0].predict(rows)
    other = []
    while len(scorers) < 200 and not other:  # The allocator decides which load does it.
        scorers += [nt.load("model", Clicks) for _ in range(len(scorers))]
        other = [now.tolist() for now in (each.predict(rows) for each in scorers) if abs(now - first).max() > 1e-4]
    print(json.dumps([len(scorers), first.tolist(), other]))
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
loads, first, other = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    bool(other),
    f"three rows scored {first}; of {loads} scorers, {len(other)} differ so: {other[:1]}",
)
