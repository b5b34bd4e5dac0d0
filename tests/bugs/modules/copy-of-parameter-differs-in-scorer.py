#!/usr/bin/python3
"""A plain tensor that the constructor computes from a parameter is not published, so the scorer has another.

A module keeps `self.start = self.bands.weight.clone()`, and NumPy drew that weight's first values. Each
worker and scorer then has a `start` of its own. The job exits 0 and reports a held-out loss of 0.51 to 0.53.
nt.load gives 0.59 to 0.68 on the same rows, with no error. With `.detach()` after the clone they agree.

Kind: wrong answer
--control: the copy is detached.
"""

import json
import math
import os
import random

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import json, sys, numpy, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.price = nt.Numbers("price")
        noise = torch.tensor(numpy.random.randn(20, 1), dtype=torch.float32)
        self.bands = nn.Embedding.from_pretrained(noise, freeze=False)
        self.start = self.bands.weight.clone()
        if {rig.CONTROL}:
            self.start = self.start.detach()

    def forward(self, batch):  # Subtracting the first values makes the output start at zero.
        band = (self.price(batch, "price") / 10).long().clamp(0, 19)
        return (self.bands(band) - self.start.detach()[band]).sum(1) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(json.dumps(nt.load("model", Clicks).predict("held.csv").tolist()))
"""


def night(name, count, seed):
    draw, rows = random.Random(seed), []
    for _ in range(count):
        price = draw.uniform(0, 200)
        rows.append((int(draw.random() < 1 / (1 + math.exp(3 - price / 50))), f"{price:.4f}"))
    rig.write_rows(name, ["click", "price"], rows)
    return [click for click, _ in rows]


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
labels = night("held.csv", 5000, 0)
night("night.csv", 100_000, 1)
words = ["--data", "night.csv", "--eval", "held.csv", "--out", "model", "--learning-rate", 0.03]
job = rig.run("run", "job.toml", *words, "--", PYTHON, "module.py")
if job.code != 0 and "'start'" in job.err and not rig.CONTROL:
    rig.end(0, f"the module was refused: {rig.said(job)}")
if job.code != 0:
    rig.give_up(rig.said(job))
scores = json.loads(rig.must("module.py", "score", program=PYTHON).out)
served = rig.log_loss(np.array(labels), np.ravel(scores))
reported = rig.report("model")["eval"]["logloss"]
rig.end(
    abs(served - reported) > 0.002,
    f"the job reported a held-out loss of {reported:.4f}; nt.load gives {served:.4f} on those rows",
)
