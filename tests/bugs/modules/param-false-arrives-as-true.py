#!/usr/bin/python3
"""--param NAME=false switches a module's option on, if the constructor takes it through **options.

A subclass hands its keywords on: `def __init__(self, **options): super().__init__(**options)`. The
base class has `use_price: bool = True`. With --param use_price=false it gets the string "false",
which is true. The job exits 0, its report records use_price=false, and the model uses the price.
The same happens to `use_price=None`, and to the annotations `None | bool` and `Literal[True, False]`,
and to a TOML boolean under [param]. The manual says only "Each --param is an argument of the
constructor", and its example gets an int.

Kind: wrong answer
--control: the base class itself is trained.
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

class Base(nn.Module):
    def __init__(self, use_price: bool = True):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)
        self.use_price = use_price

    def forward(self, batch):
        odds = self.site(batch, "site") + batch.base_odds
        return odds + self.out((self.price(batch) - 100) / 10) if self.use_price else odds

class Clicks(Base):
    def __init__(self, **options):
        super().__init__(**options)

make = {"Base" if rig.CONTROL else "Clicks"}
if len(sys.argv) == 1:
    nt.train(make)
else:
    scorer = nt.load("model", make)
    scores = scorer.predict(dict(site=["s5", "s5"], price=[80, 120]))
    print(json.dumps([scorer.module.use_price, scores.tolist()]))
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
words = ["--out", "model", "--learning-rate", 0.02, "--", PYTHON, "module.py"]
job = rig.run("run", "job.toml", "--data", "night.csv", "--param", "use_price=false", *words)
if job.code == 2 and "use_price" in job.err and not rig.CONTROL:
    rig.end(0, f"the param was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
value, (cheap, dear) = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    bool(value),
    f"with --param use_price=false the module got {value!r}; prices of 80 and 120 score "
    f"{cheap:.3f} and {dear:.3f}",
)
