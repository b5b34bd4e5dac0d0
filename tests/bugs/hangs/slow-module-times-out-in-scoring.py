#!/usr/bin/python3
"""A module whose steps take a fifth of a second is killed as hung when it scores, and its job fails.

The module needs 0.8 ms for a row, as a small transformer over a history does on one core. Training,
in steps of 256 rows, has no trouble. But the trainer scores up to 32,768 rows between two pulls: here
the gate's sample of 30,000, in 24 s. The master sees no progress in those 30 calls of `forward`. It replaces
each healthy worker after 20 s, and the fifth timeout fails the job. The night is trained and not
published. All options are the defaults, and none sets the size of that piece.

Kind: false refusal
--control: --step-timeout 60s.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = """
import time
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        time.sleep(0.0008 * len(batch))  # Stands for the arithmetic, on any machine.
        return self.site(batch, "site") + batch.base_odds

nt.train(Clicks)
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(MEAN, 10)
        chance = 1 / (1 + math.exp(6.5 - 0.3 * site - (price - MEAN) / 10))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(230)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night.csv", 30_000, 1)  # With about 1.4% clicks.
words = ["--data", "night.csv", "--out", "model"]
words += ["--step-timeout", "60s"] * rig.CONTROL
job = rig.attempt("run", "job.toml", *words, "--", PYTHON, "module.py", seconds=220)
if job.code != 0 and "timeout" not in job.err:
    rig.give_up(rig.said(job))
rig.end(job.code != 0, f"the job exited {job.code}: {job.last}")
