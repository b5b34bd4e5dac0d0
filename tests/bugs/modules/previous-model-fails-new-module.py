#!/usr/bin/python3
"""A sound new module fails its job, after all its training, if it cannot score the previous model.

The gate gives tonight's code the previous weights, whose shapes fit. On the second night `tags` has
become a list, so .sequence() raises for the previous model. On the third, `scale` is no longer a
logarithm, and the root of the previous one is NaN. Each error blames tonight's module.

Kind: false refusal
--control: each night has a folder of its own.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.tags = nt.Embedding("tags", 1)
        self.price = nt.Numbers("price")
        self.scale = nn.Parameter(torch.tensor({start}))

    def forward(self, batch):
        return self.price(batch) - 1 + self.scale.{scale}() * self.tags{read}

nt.train(Clicks)
"""
SEQUENCE = '.sequence(batch, "tags")[0].sum(1)'
NIGHTS = [
    (dict(start=-3.0, scale="exp", read='(batch, "tags")'), []),
    (dict(start=-3.0, scale="exp", read=SEQUENCE), ["--list", "tags:|", "--accept", "empty:tags"]),
    (dict(start=0.5, scale="sqrt", read=SEQUENCE + " / 10"), ["--list", "tags:|"]),
]
rng = np.random.default_rng(2)


def write(name):
    price = rng.normal(size=2000).round(3)
    tags = rig.named("all|t", rng.integers(0, 10, len(price)))
    rig.write_csv(name, dict(click=rig.clicks(rng, price - 1), tags=tags, price=price))
    return name


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
    write("test.csv")
    for night, (code, options) in enumerate(NIGHTS):
        rig.write("clicks.py", MODULE.format(**code))
        out = f"m{night}" if rig.CONTROL else "m"
        words = ["--data", write(f"night{night}.csv"), "--eval", "test.csv", "--out", out, *options]
        job = rig.run("run", "job.toml", *words, "--", PYTHON, "clicks.py")
        if night and job.code == 1 and ("is no list" in job.err or "has a NaN" in job.err):
            return True, f"night {night + 1}: {job.last}"
        if job.code != 0:
            raise rig.CannotJudge(rig.said(job))
        if night and not rig.CONTROL and not rig.report(out)["gate"]["comparison"].get("error"):
            return True, f"night {night + 1} does not report that it was not compared"
    return False, "every night was published"


rig.main(case)
