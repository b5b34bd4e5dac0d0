#!/usr/bin/python3
"""A module that takes its columns from a set trains another function in each worker.

The constructor has `self.order = list(set(columns) - {"click"})`, whose order differs from process
to process. The job exits 0 and publishes a model, which nt.load then refuses.

Kind: wrong answer
--control: the columns are sorted.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
COLUMNS = [f"x{n}" for n in range(12)]
MODULE = f"""
import torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nt.Embedding({COLUMNS}, 2)
        self.order = {"sorted" if rig.CONTROL else "list"}(set({COLUMNS}) - {{"click"}})
        self.network = nn.Sequential(nn.Linear(24, 8), nn.ReLU(), nn.Linear(8, 1))
        nn.init.zeros_(self.network[2].weight)

    def forward(self, batch):
        vectors = torch.cat([self.table(batch, column) for column in self.order], 1)
        return self.network(vectors) + batch.base_odds

nt.train(Clicks)
"""
rng = np.random.default_rng(43)


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    values = rng.integers(0, 10, (len(COLUMNS), 2000))
    columns = {name: rig.named("v", own) for name, own in zip(COLUMNS, values, strict=True)}
    rig.write_csv("night.csv", dict(click=rig.clicks(rng, values[0] / 3 - 2), **columns))
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
    rig.write("clicks.py", MODULE)
    rig.ENV["PYTHONHASHSEED"] = "random"
    job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "m", "--", PYTHON, "clicks.py")
    if job.code != 0 and (rig.CONTROL or "'order'" not in job.last):
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0 and not rig.CONTROL, f"exit {job.code}: {job.last}"


rig.main(case)
