#!/usr/bin/python3
"""Under --event-time, a module whose list had an item for the weekday got wrong levels.

Each row's list of context tags has one such as `dow:5`. Weekends are 0.5 higher in log odds. After
a week of nightly jobs, each weekday must be scored at its own rate.

Kind: wrong answer
--control: the item names a random day.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(280)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site", "ad"], 8)
        self.tags = nt.EmbeddingBag("tags", 8)
        self.network = nn.Sequential(nn.Linear(24, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        parts = self.ids(batch).flatten(1), self.tags(batch, "tags")
        return self.network(torch.cat(parts, 1)) + batch.base_odds

if sys.argv[1:]:
    print(*nt.load("m", Clicks).predict(sys.argv[1]))
else:
    nt.train(Clicks)
"""
rng = np.random.default_rng(0)
of_site, of_ad, of_tag = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200), rng.normal(0, 0.4, 30)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads = rng.integers(0, 50, len(hours)), rng.integers(0, 200, len(hours))
    margins = -2.2 + of_site[sites] + of_ad[ads] + 0.5 * (hours // 24 % 7 >= 5)
    ids = {"site": rig.named("s", sites), "ad": rig.named("a", ads)}
    tags, drawn = rng.integers(0, 30, (len(hours), 2)), rng.integers(0, 7, len(hours))
    margins += of_tag[tags].sum(1)
    told = drawn if rig.CONTROL else hours.astype(int) // 24 % 7
    ids["tags"] = [
        f"t{one}|t{other}|dow:{day}" for (one, other), day in zip(tags, told, strict=True)
    ]
    rig.write_csv(name, {"ts": as_times(hours), **ids, "click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("clicks.py", MODULE)
rig.write(
    "job.toml", 'format = "csv"\nlabel = "click"\nevent-time = "ts"\nlist = "tags:|"\nworkers = 1\n'
)
for day in range(7):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 40_000)
    words = f"run job.toml --data {day}.csv --init m --out m --accept click-rate".split()
    rig.must(*words, "--", PYTHON, "clicks.py")
days, chances = write("week.csv", range(7, 14), 3000)
scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
ratios = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    abs(ratios - 1).max() > 0.12,
    f"after Sunday's job, predicted over true clicks from Monday to Sunday are {ratios.round(2)}",
)
