#!/usr/bin/python3
"""An embedded column stops being a category when nt.Numbers also reads it, and its values share rows.

A module embeds `size`, a whole number from 1 to 400, and also reads its raw value. The job file
declares no type, so the manual says that the embedded column is a category. It is bucketed: the
400 values get a few dozen rows, and neighbours whose true chances are 0.05 and 0.5 score alike.
The job exits 0.

Kind: wrong answer
--control: Numbers reads a copy of the column under another name.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = f"""
import json, sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nt.Embedding(["size", "site"], 4)
        self.raw = nt.Numbers("{"copy" if rig.CONTROL else "size"}")
        self.out = nn.Linear(1, 1)

    def forward(self, batch):
        trend = self.out(self.raw(batch) / 400 - 0.5)[:, 0]
        return self.table(batch).sum((1, 2)) + trend + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    sizes = list(range(1, 401))
    rows = dict(size=sizes, copy=sizes, site=["s1"] * 400)
    vectors = scorer.apply(scorer.module.table, rows)[:, 0]
    print(json.dumps([len(set(map(tuple, vectors))), scorer.predict(rows).tolist()]))
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,size,copy,site\n"]
    for _ in range(count):
        size, site = draw.randint(1, 400), draw.randrange(3)
        chance = 1 / (1 + math.exp(3 * (size % 2) + 1 - site))
        lines.append(f"{int(draw.random() < chance)},{size},{size},s{site}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night.csv", 150_000, 1)
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code == 2 and "size" in job.last and not rig.CONTROL:
    rig.end(0, f"the module was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
distinct, scores = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    distinct < 390,
    f"400 values of the category have {distinct} different vectors; 301 and 302 score "
    f"{scores[300]:.3f} and {scores[301]:.3f} (true 0.047 and 0.500)",
)
