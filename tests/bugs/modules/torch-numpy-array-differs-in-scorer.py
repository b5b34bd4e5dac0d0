#!/usr/bin/python3
"""A PyTorch module that draws a NumPy array in its constructor passes the gate, and then serves noise.

The module projects eight numbers through a fixed random matrix, made by numpy.random. Nightjar seeds
only PyTorch's generator, and keeps no array. So each worker and each scorer has another matrix.
The job exits 0 with a good held-out loss. `nt.load` gives the same rows a far worse one, with no error.

Kind: wrong answer
--control: the array is drawn from a generator with a seed.
"""

import json
import os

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
        self.site = nt.Embedding("site", 1)
        self.numbers = nt.Numbers([f"x{{n}}" for n in range(8)])
        self.projection = numpy.random{".default_rng(1)" * rig.CONTROL}.normal(0, 0.5, (8, 32))
        self.out = nn.Linear(32, 1)

    def forward(self, batch):
        projected = self.numbers(batch) @ torch.from_numpy(self.projection).float()
        return self.site(batch, "site") + self.out(projected) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(json.dumps(nt.load("m", Clicks).predict("held-out.csv").tolist()))
"""
rng = np.random.default_rng(41)


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    for name in ("night.csv", "held-out.csv"):
        numbers = rng.normal(0, 1, (8, 40_000)).round(3)
        click = rig.clicks(rng, numbers.sum(0) - 1)
        site = rig.named("s", rng.integers(0, 10, 40_000))
        rig.write_csv(name, dict(click=click, site=site, **{f"x{n}": numbers[n] for n in range(8)}))
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
    rig.write("clicks.py", MODULE)
    words = ["--data", "night.csv", "--eval", "held-out.csv", "--out", "m", "--workers", 1]
    job = rig.run("run", "job.toml", *words, "--learning-rate", 0.01, "--", PYTHON, "clicks.py")
    if job.code != 0:
        if rig.CONTROL or "projection" not in job.err:
            raise rig.CannotJudge(rig.said(job))
        return False, f"refused: {job.last}"
    scored = rig.run("clicks.py", "score", program=PYTHON)
    if scored.code != 0:
        return rig.CONTROL, f"refused: {scored.last}"
    served = rig.log_loss(click, np.array(json.loads(scored.out)))
    reported = rig.report("m")["eval"]["logloss"]
    return (
        served > 1.02 * reported,
        f"the held-out loss is {reported:.3f} in the report, and {served:.3f} in the scorer",
    )


rig.main(case)
