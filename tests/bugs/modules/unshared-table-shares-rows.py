#!/usr/bin/python3
"""A table with shared=False shares its rows, if another table of the module shares those columns.

A wide and deep module has nt.Embedding(["home", "away"], 4, shared=True) for its vectors, and
nt.Embedding(["home", "away"], 1) for each side's own weight. The second table is not shared, yet
home=x and away=x get one row in it. So the model cannot tell (x, y) from (y, x). The job exits 0
with no note, and both pairs score the same, where the true chances are 0.85 and 0.02.

Kind: wrong answer
--control: the table of vectors is not shared either.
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

class Match(nn.Module):
    def __init__(self):
        super().__init__()
        self.deep = nt.Embedding(["home", "away"], 4, shared={not rig.CONTROL})
        self.wide = nt.Embedding(["home", "away", "slot"], 1, shared=False)

    def forward(self, batch):
        return self.deep(batch).prod(1).sum(1) + self.wide(batch).sum((1, 2)) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Match)
else:
    scorer = nt.load("model", Match)
    rows = dict(home=["t9", "t0"], away=["t0", "t9"], slot=["s1", "s1"])
    wide = scorer.apply(scorer.module.wide, rows)[:, :, 0]
    print(json.dumps([scorer.predict(rows).tolist(), wide.tolist()]))
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,home,away,slot\n"]
    for _ in range(count):
        home, away, slot = draw.randrange(10), draw.randrange(10), draw.randrange(3)
        chance = 1 / (1 + math.exp(2 - slot - 0.3 * (home - away)))
        lines.append(f"{int(draw.random() < chance)},t{home},t{away},s{slot}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night.csv", 100_000, 1)
night("test.csv", 20_000, 2)
words = ["--data", "night.csv", "--eval", "test.csv", "--out", "model"]
job = rig.run("run", "job.toml", *words, "--", PYTHON, "module.py")
if job.code == 2 and "shar" in job.err and not rig.CONTROL:
    rig.end(0, f"the module was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
(strong, weak), wide = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    wide[0][0] == wide[1][1] and wide[0][1] == wide[1][0],
    f"in the table with shared=False, home=t9 has {wide[0][0]:.4f} and away=t9 has "
    f"{wide[1][1]:.4f}; t9 against t0 scores {strong:.3f} (true 0.846), and t0 against t9 "
    f"{weak:.3f} (true 0.024)",
)
