#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A module that embeds the weekday takes up --event-time, and its first Sunday throws every level.

Kind: WRONG ANSWER.

A series of nightly jobs embeds `site`, `ad` and `ts.weekday`. On Thursday it takes up --event-time, as
the manual advises for just such a module. Weekends are 0.5 higher in log odds, and nothing else
changes. After Sunday's job, which exits 0, all days of the next week are scored far off.

Promise: docs/pytorch.md: a series can take up the option on any night, each output is then calibrated to
the latest day and gets a level for each weekday, and a module that reads the column is not corrected twice.

Cause: without the option, a module's nightly jobs have `one_day`, under which every row gets Sunday's
feature. So Sunday's embedding has served as a second bias. NoteWeekdays() clears `one_day`, and
TablePlanner::Join() sets `takes_prior` for all weekdays, so TakePriors() records that bias as what Sunday
differs by from the six untrained weekdays. Sunday's rows contradict it, but a weekday has no effect of
its own until it recurs, so EffectFit books the difference as a lasting change of the level.

Cure: give no priors to the weekdays of a column whose parent had `one_day`.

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
