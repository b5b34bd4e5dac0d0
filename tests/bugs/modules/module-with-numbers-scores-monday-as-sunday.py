#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A module that reads a raw number scores Monday at Sunday's click rate.

Kind: WRONG ANSWER.

Weekends are 0.5 higher in log odds. A module with Numbers cannot have --event-time, and without
that option it predicts at the rate of its last night.

--control: the module embeds the price, and so its jobs take --event-time.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(280)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
PRICE = "nt.Embedding('price', 1)" if rig.CONTROL else "nt.Numbers('price')"
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids, self.price = nt.Embedding("site", 8), {PRICE}
        self.network = nn.Sequential(nn.Linear(9, 16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, batch):
        inputs = [self.ids(batch).flatten(1), self.price(batch).flatten(1)]
        return self.network(torch.cat(inputs, 1)) + batch.base_odds

if sys.argv[1:]:
    print(nt.load("m", Clicks).predict(sys.argv[1]).mean())
else:
    nt.train(Clicks)
"""
rng = np.random.default_rng(0)


def write(day, rows=60_000):
    hours = np.sort(rng.uniform(24 * day, 24 * day + 24, rows))
    sites, prices = rng.integers(0, 20, rows), rng.random(rows).round(2)
    margins = sites / 20 - 2 - prices + 0.5 * (day % 7 >= 5)
    columns = {"ts": as_times(hours), "site": rig.named("s", sites), "price": prices}
    rig.write_csv(f"{day}.csv", columns | {"click": rig.clicks(rng, margins)})
    return rig.sigmoid(margins).mean()


rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
for day in 4, 6:  # Day 0 is a Monday.
    write(day)
    words = f"run job.toml --data {day}.csv --init m --out m --accept click-rate".split()
    options = "--event-time ts --numeric price".split() * rig.CONTROL
    rig.must(*words, *options, "--", PYTHON, "clicks.py")
truth = write(7, 5000)
ratio = float(subprocess.check_output([PYTHON, "clicks.py", "7.csv"])) / truth
rig.conclude(ratio > 1.15, f"after Sunday's job, Monday is scored at {ratio:.2f} times its clicks")
