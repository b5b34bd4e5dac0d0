#!/usr/bin/python3
"""A warm start silently throws away tonight's value of a buffer, frozen parameter or plain tensor.

A module caps a price at `self.cap = torch.tensor(cap)`. The first night has --param cap=100. The
second has --init and --param cap=200. It exits 0 with no note, and its report records cap=200. But
its workers trained with 100, and nt.load gives a module whose cap is 100. So prices of 100 and 120
still score the same, on every later night too. The same holds for an edit of the constant in the
code, and for a frozen table that the constructor reads from a newer file. In PyTorch,
load_state_dict leaves a plain tensor and a buffer with persistent=False as the constructor made them.

Kind: wrong answer
--control: the cap is a Python float, and not a tensor.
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
    def __init__(self, cap: float = 100.0):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)
        self.cap = {"cap" if rig.CONTROL else "torch.tensor(cap)"}

    def forward(self, batch):
        price = (self.price(batch).clamp(max=self.cap) - 100) / 10
        return self.site(batch, "site") + self.out(price) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    scores = scorer.predict(dict(site=["s5", "s5"], price=[100, 120]))
    print(json.dumps([scorer.version, float(scorer.module.cap), scores.tolist()]))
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
night("night1.csv", 60_000, 1)
night("night2.csv", 60_000, 2)
words = ["--out", "model", "--init", "model", "--learning-rate", 0.02, "--", PYTHON, "module.py"]
rig.must("run", "job.toml", "--data", "night1.csv", "--param", "cap=100", *words)
job = rig.run("run", "job.toml", "--data", "night2.csv", "--param", "cap=200", *words)
if job.code == 2 and "cap" in job.err and not rig.CONTROL:
    rig.end(0, f"the change was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
version, cap, scores = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    cap != 200,
    f"the night with --param cap=200 exited 0, and version {version} has cap={cap:g}; prices of 100 "
    f"and 120 score {scores[0]:.3f} and {scores[1]:.3f} (true 0.378 and 0.818)",
)
