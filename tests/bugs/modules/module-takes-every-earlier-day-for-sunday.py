#!/usr/bin/python3
"""A module that embeds the weekday took up --event-time, and its first Sunday threw every level.

A series of nightly jobs embeds `ts.weekday`, and takes up --event-time on Thursday. Until then all
rows had Sunday's feature, whose embedding served as a second bias. After Sunday's job, Monday must
be scored at its own rate. It was scored at twice that.

--control: the series has the option from its first night.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(280)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site", "ad", "ts.weekday"], 8)
        self.network = nn.Sequential(nn.Flatten(), nn.Linear(24, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        return self.network(self.ids(batch))

if sys.argv[1:]:
    print(*nt.load("m", Clicks).predict(sys.argv[1]))
else:
    nt.train(Clicks)
"""
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads = rng.integers(0, 50, len(hours)), rng.integers(0, 200, len(hours))
    margins = -2.2 + of_site[sites] + of_ad[ads] + 0.5 * (hours // 24 % 7 >= 5)
    ids = {"site": rig.named("s", sites), "ad": rig.named("a", ads)}
    rig.write_csv(name, {"ts": as_times(hours), **ids, "click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\ntimestamp = "ts"\nworkers = 1\n')
for day in range(2, 7):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 40_000)
    option = ["--event-time", "ts"] * (day >= 3 or rig.CONTROL)
    words = f"run job.toml --data {day}.csv --init m --out m --accept click-rate".split()
    rig.must(*words, *option, "--", PYTHON, "clicks.py")
days, chances = write("week.csv", range(7, 14), 3000)
scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
ratios = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    abs(ratios[0] - 1) > 0.12,
    f"after Sunday's job, predicted over true clicks from Monday to Sunday are {ratios.round(2)}",
)
