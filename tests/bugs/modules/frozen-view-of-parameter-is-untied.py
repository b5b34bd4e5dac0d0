#!/usr/bin/python3
"""A frozen weight that shares its memory with a trained one is silently untied, and stays noise.

A module reads one small table twice, once without a gradient, through
nn.Embedding.from_pretrained(self.bands.weight, freeze=True). In PyTorch the two share their memory,
so the frozen one follows every update. Under Nightjar it keeps the constructor's noise, in training
and in the scorer. The job exits 0 with no note. The same view in a plain attribute does follow.
If both are trained, as in `decoder.weight = nn.Parameter(encoder.weight.t())`, the job instead
fails with the untrue "the module changed its parameter 'encoder.weight'".

Kind: wrong answer
--control: the two are tied as one Parameter object.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = f"""
import json, sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 4)
        self.price = nt.Numbers("price")
        self.bands = nn.Embedding(20, 4)
        self.tied = nn.Embedding.from_pretrained(self.bands.weight, freeze=True)
        if {rig.CONTROL}:
            self.tied.weight = self.bands.weight

    def forward(self, batch):
        band = (self.price(batch, "price") / 10).long().clamp(0, 19)
        pairs = self.site(batch, "site") * self.tied.weight[band]
        return (self.bands(band) + pairs).sum(1) + batch.base_odds

def gap(module):
    return float((module.tied.weight - module.bands.weight).detach().abs().max())

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    plain = Clicks()  # One step of PyTorch's own optimizer.
    plain.bands.weight.sum().backward()
    torch.optim.SGD([plain.bands.weight], 1).step()
    print(json.dumps([gap(nt.load("model", Clicks).module), gap(plain)]))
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
words = ["--data", "night.csv", "--out", "model", "--learning-rate", 0.03]
job = rig.run("run", "job.toml", *words, "--", PYTHON, "module.py")
if job.code == 2 and "tied" in job.err and not rig.CONTROL:
    rig.end(0, f"the module was refused: {rig.said(job)}")
if job.code != 0:
    rig.give_up(rig.said(job))
gap, plain = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    gap > plain,
    f"the job exited 0, and the tied weights differ by {gap:.3f}; in PyTorch they differ by {plain}",
)
