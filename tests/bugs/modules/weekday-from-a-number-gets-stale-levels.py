#!/usr/bin/python3
"""Under --event-time, a module that worked out the weekday from a number got wrong levels.

The module reads `unix`, a copy of `ts`, and looks the weekday up in an nn.Embedding of its own.
After a week of nightly jobs, some days were scored 34% too high. The levels must be right, or the
first job must be refused with its cause.

--control: the module reads no number, and embeds `ts.weekday`.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(280)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
WEEKDAY = "self.days(batch, 'ts.weekday')" if rig.CONTROL else "self.own(self.weekday(batch))"
TIME = "None" if rig.CONTROL else "nt.Numbers('unix')"
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids, self.days = nt.Embedding(["site", "ad"], 8), nt.Embedding("ts.weekday", 8)
        self.time, self.own = {TIME}, nn.Embedding(7, 8)
        self.network = nn.Sequential(nn.Linear(24, 32), nn.ReLU(), nn.Linear(32, 1))

    def weekday(self, batch):
        return (self.time(batch, "unix", torch.float64) // 86400 % 7).long()

    def forward(self, batch):
        return self.network(torch.cat([self.ids(batch).flatten(1), {WEEKDAY}], 1)) + batch.base_odds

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
    ids["unix"] = as_times(hours).astype("M8[s]").astype(int)
    rig.write_csv(name, {"ts": as_times(hours), **ids, "click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nevent-time = "ts"\nworkers = 1\n')
for day in range(7):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 40_000)
    words = f"run job.toml --data {day}.csv --init m --out m --accept click-rate".split()
    done = rig.run(*words, "--", PYTHON, "clicks.py")
    if day == 0 and not rig.CONTROL and done.code == 2 and "Numbers or a Vector" in done.err:
        rig.conclude(False, f"the first job was refused: {done.last}")
    if done.code:
        rig.give_up(rig.said(done))
days, chances = write("week.csv", range(7, 14), 3000)
scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
ratios = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    abs(ratios - 1).max() > 0.12,
    f"after Sunday's job, predicted over true clicks from Monday to Sunday are {ratios.round(2)}",
)
