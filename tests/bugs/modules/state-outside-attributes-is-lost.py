#!/usr/bin/python3
"""A module whose scores depend on state that it keeps outside its attributes is published.

With a count of steps in a closure or in an object with slots, the scorer has the count 0, and ignores
all that was learnt. With one in a global, or a mean that the first batch leaves there, the gate
passes a model that nt.load refuses.

Kind: wrong answer
--control: the state is kept in the same way, but does not reach the scores.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import dataclasses
import nightjar.torch as nt
from torch import nn

CALLS, MEANS = 0, {{}}

@dataclasses.dataclass(slots=True)
class Schedule:
    steps: int = 0

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)
        nn.init.zeros_(self.out.weight), nn.init.zeros_(self.out.bias)
        self.schedule = Schedule()

    def forward(self, batch):
        global CALLS
        CALLS += 1
        self.schedule.steps += self.training
        price = self.price(batch)
        scale = {scale}
        return self.out(price * {used}) + batch.base_odds

nt.train(Clicks, batch_rows=100)
"""
# Each with what its refusal must say.
SCALES = {
    "min(self.schedule.steps / 20, 1)": "is not kept",
    "min(CALLS / 50, 1)": "'CALLS'",
    "1 / MEANS.setdefault('price', price.abs().mean())": "other scores in this process",
}


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rng = np.random.default_rng(3)
    price = rng.normal(size=8000).round(3)
    rig.write_csv("night.csv", dict(click=rig.clicks(rng, price - 1), price=price))
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
    published = []
    for number, (scale, refusal) in enumerate(SCALES.items()):
        rig.write("clicks.py", MODULE.format(scale=scale, used=1 if rig.CONTROL else "scale"))
        words = ["--data", "night.csv", "--out", f"m{number}", "--", PYTHON, "clicks.py"]
        job = rig.run("run", "job.toml", *words)
        if job.code != 0 and (rig.CONTROL or refusal not in job.last):
            raise rig.CannotJudge(rig.said(job))
        published += [scale] * (job.code == 0 and not rig.CONTROL)
    return bool(published), f"published with state that a scorer lacks: {published}"


rig.main(case)
