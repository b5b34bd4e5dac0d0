#!/usr/bin/python3
"""With bfloat16=True, a module that works under PyTorch's own autocast crashes every worker.

The module joins an embedding and a number with nn.Bilinear. Under autocast nn.Embedding gives float32,
but nt.Embedding gives bfloat16, and autocast does not convert for Bilinear: "All tensors must have
the same dtype". `zeros[mask] = vectors[mask]` fails likewise. The manual says only "Trains under
autocast". It needs a processor with bfloat16 instructions, so such a module passes on the others.

Kind: crash
--control: forward makes the vectors float32, still with bfloat16=True.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.both = nn.Bilinear(1, 1, 1)

    def forward(self, batch):
        site = self.site(batch, "site"){".float()" if rig.CONTROL else ""}
        return site + self.both(site, (self.price(batch) - 100) / 10) + batch.base_odds

nt.train(Clicks, bfloat16=True)
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(100, 10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (price - 100) / 10))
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
if job.code != 0:
    rig.end(1 if "BFloat16" in job.err else 2, f"exit {job.code}: {job.last}")
rig.end(0, "the module was trained")
