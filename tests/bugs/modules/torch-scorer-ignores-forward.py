#!/usr/bin/python3
"""After a rollback, a PyTorch model is scored by other code than trained it, with no error.

Version 1 divides a price by 100 in `forward`. The code is then edited to take its logarithm, and
version 2 is trained. The operator rolls back. `nt.load` with the deployed code takes version 1
without a word, and its scores are far from those that version 1 gave.

Kind: wrong answer
--control: the code is rolled back too.
"""

import json
import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import json, sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)

    def forward(self, batch):
        price = self.price(batch)
        return self.site(batch, "site") + self.out(SCALED) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(json.dumps(nt.load("m", Clicks).predict("mon.csv").tolist()))
"""
OLD, NEW = (MODULE.replace("SCALED", how) for how in ("price / 100 - 1", "(price / 30).log()"))
rng = np.random.default_rng(37)


def night(name, code):
    site, price = rng.integers(0, 10, 40_000), rng.integers(20, 180, 40_000)
    click = rig.clicks(rng, site / 10 - price / 50)
    rig.write_csv(name, dict(click=click, site=rig.named("s", site), price=price))
    rig.write("clicks.py", code)
    words = ["--data", name, "--out", "m", "--learning-rate", 0.02, "--workers", 1]
    words += ["--accept", "all"]
    rig.must("run", "job.toml", *words, "--", PYTHON, "clicks.py")


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
    night("mon.csv", OLD)
    right = np.array(json.loads(rig.must("clicks.py", "score", program=PYTHON).out))
    night("tue.csv", NEW)
    rig.must("rollback", "m")
    rig.write("clicks.py", OLD if rig.CONTROL else NEW)
    scored = rig.run("clicks.py", "score", program=PYTHON)
    if scored.code != 0:
        return rig.CONTROL, f"refused: {scored.last}"
    error = np.abs(np.array(json.loads(scored.out)) - right).mean()
    return (
        error > 0.005,
        f"version 1's scores, whose mean was {right.mean():.2f}, are off by {error:.2f}; it said {scored.err!r}",
    )


rig.main(case)
