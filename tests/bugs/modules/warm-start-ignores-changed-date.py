#!/usr/bin/python3
"""A warm start silently keeps the old value of a large constant that has changed a little.

A module holds the first day of a sale as a float64 tensor, 20270105, to compare it with the column
`day`. The second night has --init and --param sale=20270108. It must be refused, as a changed
constant is. It exits 0 with no note, but trains and serves with 20270105. The same holds for a
tensor of ids, and for a time in seconds that moves by under an hour.

--control: the tensor is int64.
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
    def __init__(self, sale: int):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.day = nt.Numbers("day")
        self.lift = nn.Parameter(torch.ones(1))
        self.sale = torch.tensor(sale, dtype=torch.{"int64" if rig.CONTROL else "float64"})

    def forward(self, batch):
        is_sale = self.day(batch, dtype=torch.float64) >= self.sale
        return self.site(batch, "site") + self.lift * is_sale + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    print(json.dumps([scorer.version, int(scorer.module.sale)]))
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,day\n"]
    for _ in range(count):
        site, day = draw.randrange(10), 20270101 + draw.randrange(10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (day >= 20270105)))
        lines.append(f"{int(draw.random() < chance)},s{site},{day}\n")
    rig.write(name, "".join(lines))


rig.begin(400)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night1.csv", 8000, 1)
words = ["--out", "model", "--workers", 1, "--learning-rate", 0.02, "--", PYTHON, "module.py"]
night("night2.csv", 8000, 2)
rig.must("run", "job.toml", "--data", "night1.csv", "--param", "sale=20270105", *words)
words = ["--init", "model", "--param", "sale=20270108", *words]
job = rig.run("run", "job.toml", "--data", "night2.csv", *words)
if job.code == 2 and "'sale'" in job.err:
    rig.end(0, f"the change was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
version, sale = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    sale != 20270108, f"the night with sale=20270108 exited 0, and version {version} has {sale}"
)
