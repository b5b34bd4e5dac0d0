#!/usr/bin/python3
"""One killed server makes BatchNorm publish a running variance that is far too large.

The module normalizes a price in cents, whose variance is 1e8, and its first step is slow, as under
torch.compile. The first shard's primary is killed during that step. Its successor does not know the
turn that was out, so a second worker also starts from the initial variance of 1. The two changes are
added as logarithms, so the variances multiply: 1e7 times 1e7. That fades by only a tenth in a round
trip, and a night of 20,000 rows publishes hundreds of times the true variance. The scorer then all
but ignores the price. The job exits 0. A longer night recovers, unless more steps overlap.

Kind: wrong answer
--control: no server is killed.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = """
import os, sys, time
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.norm = nn.BatchNorm1d(1)
        self.is_warm = False

    def forward(self, batch):
        if self.training and not self.is_warm:  # Stands for compiling.
            self.is_warm = True
            open("began", "w").close()
            time.sleep(10)
        return self.site(batch, "site") + self.norm(1000 * self.price(batch)) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(float(nt.load("model", Clicks).module.norm.running_var))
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
night("night.csv", 20_000, 1)
night("test.csv", 20_000, 2)
words = ["--data", "night.csv", "--eval", "test.csv", "--out", "model", "--workers", 2]
job = rig.start("run", "job.toml", *words, "--state", "state", "--", PYTHON, "module.py")
rig.until(lambda: os.path.exists("began"), 60, "the first step")
if not rig.CONTROL:
    status = json.loads(rig.must("status", "--state", "state", "--json").out)
    os.kill(status["servers"][0]["pid"], 9)
if job.wait(120) != 0:
    rig.give_up(rig.said(job))
variance = float(rig.must("module.py", "score", program=PYTHON).out)
loss = json.load(open("model/report.json"))["eval"]["logloss"]
rig.end(
    not 0.5e8 < variance < 2e8,
    f"the published variance is {variance:.3g} (true 1e+08), and the held-out loss {loss:.4f}",
)
