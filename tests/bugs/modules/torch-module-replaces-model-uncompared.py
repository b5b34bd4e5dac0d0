#!/usr/bin/python3
"""A changed PyTorch module replaces a far better model, though the job has --eval.

The first job embeds `site`, which decides the clicks. The second has a slip in its code: it embeds
`ad`, which says nothing, and is narrower. Both are scored on the same held-out file. The second
exits 0 and becomes current, with a held-out loss that is 40% higher than in the last report.

Kind: wrong answer
--control: the second job has --no-worse.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding([COLUMN], WIDTH)
        self.out = nn.Sequential(nn.Flatten(), nn.Linear(WIDTH, 1))

    def forward(self, batch):
        return self.out(self.embedding(batch)) + batch.base_odds

nt.train(Clicks)
"""
rng = np.random.default_rng(31)


def night(data, column, width, *more):
    rig.write("clicks.py", f"COLUMN, WIDTH = {column!r}, {width}{MODULE}")
    words = ["--data", data, "--eval", "held-out.csv", "--out", "m", "--learning-rate", 0.02]
    return rig.run("run", "job.toml", *words, "--workers", 1, *more, "--", PYTHON, "clicks.py")


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    for name in ("mon.csv", "tue.csv", "held-out.csv"):
        site, ad = rng.integers(0, 10, 40_000), rng.integers(0, 50, 40_000)
        click = rig.clicks(rng, site * 0.6 - 4)
        rig.write_csv(name, dict(click=click, site=rig.named("s", site), ad=rig.named("a", ad)))
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
    if (first := night("mon.csv", "site", 8)).code != 0:
        raise rig.CannotJudge(rig.said(first))
    before = rig.report("m")["eval"]["logloss"]
    job = night("tue.csv", "ad", 4, *["--no-worse"] * rig.CONTROL)
    if job.code not in (0, 2, 3):
        raise rig.CannotJudge(rig.said(job))
    after = rig.report("m")["eval"]["logloss"]
    return (
        after > 1.05 * before,
        f"exit {job.code}; the current model's held-out loss went from {before:.3f} to {after:.3f}",
    )


rig.main(case)
