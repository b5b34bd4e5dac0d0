#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A scorer's module caps a number that the trained module did not cap. The cap lies above the 16
made-up rows by which `nt.load` compares the two, so the scorer gives the largest rows other scores
without an error. It must refuse the module, or score as the trained one does.
--control: the cap is low enough to change the made-up rows.
"""

import subprocess

import numpy as np
import rig

rig.begin(200)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import sys, torch
import nightjar, nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids, self.price = nt.Embedding("site", 4), nt.Numbers("price")
        self.network = nn.Linear(5, 1)

    def forward(self, batch):
        inputs = [self.ids(batch).flatten(1), self.price(batch).flatten(1)]
        return self.network(torch.cat(inputs, 1)) + batch.base_odds

if sys.argv[1:]:
    try:
        print(nt.load("m", Clicks).predict({"site": ["s1"], "price": [5.0]})[0])
    except nightjar.Error:
        print("nan")
else:
    nt.train(Clicks)
"""


def score(cap=""):
    rig.write("scorer.py", MODULE.replace("self.price(batch)", "self.price(batch)" + cap))
    return float(subprocess.check_output([PYTHON, "scorer.py", "score"]))


rng = np.random.default_rng(0)
sites, prices = rng.integers(0, 20, 60_000), rng.exponential(1, 60_000).round(2)
clicks = rig.clicks(rng, sites / 20 - 1 - 0.5 * prices)
rig.write_csv("night.csv", {"site": rig.named("s", sites), "price": prices, "click": clicks})
rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
rig.must(*"run job.toml --data night.csv --out m --".split(), PYTHON, "clicks.py")
trained, capped = score(), score(f".clamp(max={1 if rig.CONTROL else 3.2})")
rig.conclude(
    abs(capped / trained - 1) > 0.01, f"a price of 5 scores {capped:.4f} for {trained:.4f}"
)
