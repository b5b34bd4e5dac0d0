#!/usr/bin/python3
"""A module cannot be trained if a buffer is a slice with one value, such as a column of a one-row table.

The module keeps its numeric columns' means and deviations in a table, and registers `table[:, 0]`
and `table[:, 1]` as buffers. With two columns it trains. With one, `run` exits 2 after a traceback
in Nightjar's own code: "self.stride(-1) must be 1 to view Float as Byte". No tensor is named.

Kind: false refusal
--control: the buffers are made from lists, and not from the table.
"""

import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.numbers = nt.Numbers(["price"])
        self.out = nn.Linear(1, 1)
        table = torch.tensor([[100.0, 10.0]])
        self.register_buffer("mean", {"torch.tensor([100.0])" if rig.CONTROL else "table[:, 0]"})
        self.register_buffer("deviation", {"torch.tensor([10.0])" if rig.CONTROL else "table[:, 1]"})

    def forward(self, batch):
        numbers = (self.numbers(batch) - self.mean) / self.deviation
        return self.site(batch, "site") + self.out(numbers) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    module = nt.load("model", Clicks).module
    print(module.mean.item(), module.deviation.item())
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
night("night.csv", 40_000, 1)
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code != 0:
    rig.end(1 if "stride" in job.err else 2, f"exit {job.code}: {rig.said(job)}")
loaded = rig.must("module.py", "score", program=PYTHON).out.split()
rig.end(loaded != ["100.0", "10.0"], f"the published buffers are {loaded}")
