#!/usr/bin/python3
"""An attribute that begins to change the scores after a worker's last look is lost without a word.

The module switches a branch on after 64 of its 80 steps, by a counter. The job must fail
and name that. It exits 0, and scorers have the branch off, unlike the module that trained.

--control: the branch comes on with the first step, and the job fails as it should.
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

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.seen = 0

    def forward(self, batch):
        if self.training:
            self.seen += 1
        odds = self.site(batch, "site") + batch.base_odds
        return odds + self.price(batch) if self.seen > {0 if rig.CONTROL else 64} else odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scores = nt.load("model", Clicks).predict(dict(site=["s5", "s5"], price=[-2.0, 2.0]))
    print(json.dumps(scores.tolist()))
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
job = rig.run("run", "job.toml", "--data", "night1.csv", "--step-rows", 100, *words)
if job.code == 1 and "'seen'" in job.err:
    rig.end(0, "the job failed, and named the counter")
if job.code != 0:
    rig.give_up(rig.said(job))
low, high = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    high - low < 0.1,
    f"the job exited 0; prices of -2 and 2 score {low:.3f} and {high:.3f} (true 0.076 and 0.818)",
)
