#!/usr/bin/python3
"""BatchNorm with a small momentum, or none, is published with statistics that are far from the rows'.

A module has nn.BatchNorm1d(1, momentum=0.01), which is Keras's default, on prices with a mean of
100 and a deviation of 10. The job has a million rows and default options. It publishes a running
mean of 95.1, where plain PyTorch has 99.8 after the same rows in as many batches. Training used each
batch's own statistics, so only scoring is off: the model predicts 1.23 times the clicks, and its
held-out loss is 4% higher. The job exits 0, with --eval too. With momentum=None, which PyTorch makes
exact from the first batch on, one job with --step-rows 128 published 87.4, and 1.63 times the clicks.

Kind: wrong answer
--control: the default momentum of 0.1.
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
        self.norm = nn.BatchNorm1d(1, momentum={0.1 if rig.CONTROL else 0.01})
        self.network = nn.Sequential(nn.Linear(5, 16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, batch):
        inputs = torch.cat([self.site(batch, "site"), self.norm(self.price(batch))], 1)
        return self.network(inputs) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    norm = nt.load("model", Clicks).module.norm
    prices = [float(line.split(",")[2]) for line in list(open("night.csv"))[1:]]
    plain = Clicks().norm  # The same rows in as many batches, without Nightjar.
    for part in torch.tensor(prices)[:, None].tensor_split(int(norm.num_batches_tracked)):
        plain(part)
    print(json.dumps([[float(n.running_mean), float(n.running_var)] for n in (norm, plain)]))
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
night("night.csv", 1_000_000, 1)
night("test.csv", 30_000, 2)
words = ["--data", "night.csv", "--eval", "test.csv", "--out", "model"]
rig.must("run", "job.toml", *words, "--", PYTHON, "module.py")
(mean, variance), plain = json.loads(rig.must("module.py", "score", program=PYTHON).out)
held_out = json.load(open("model/report.json"))["eval"]
rig.end(
    abs(mean - plain[0]) > 1.5,
    f"the published running mean and variance are {mean:.1f} and {variance:.1f}, and plain PyTorch "
    f"has {plain[0]:.1f} and {plain[1]:.1f}; the job exited 0 with a held-out loss of "
    f"{held_out['logloss']:.4f} and a calibration of {held_out['calibration']:.2f}",
)
