#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Under --event-time, a module that works out the weekday from a number gets wrong levels for weekdays.

Kind: WRONG ANSWER.

--event-time may not name a column that Numbers reads, and the refusal says to name a copy of it. So this
module reads `unix`, a copy of `ts`, and looks the weekday up in an nn.Embedding(7, 8) of its own. Weekends
are 0.5 higher in log odds, and nothing else changes. After a week of nightly jobs, which all exit 0, some
days of the next week are scored over 20% off.

Promise: docs/pytorch.md: each output gets a level for each weekday and hour. "The module need not read the
column itself, and is not corrected twice if it does."

Cause: a cell keeps what the module predicted for its day when that day's job ended. Later jobs change what
the network makes of that weekday. ScoreProbe() measures that anew in each job, but only by swapping the
weekday's hashed feature, which leaves Rows::numbers alone. So the published level of Tuesday corrects a
module that no longer exists, and no later Tuesday can mend it, since the next six jobs move it again.

Cure: keep some probe rows for each weekday, and follow each weekday's own anchor.

--control: the module takes the weekday from nt.Embedding, as `ts.weekday`.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(280)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
WEEKDAY = "self.days(batch, 'ts.weekday')" if rig.CONTROL else "self.own(weekday.long())"
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids, self.days = nt.Embedding(["site", "ad"], 8), nt.Embedding("ts.weekday", 8)
        self.time, self.own = nt.Numbers("unix"), nn.Embedding(7, 8)
        self.network = nn.Sequential(nn.Linear(24, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        weekday = self.time(batch, "unix", torch.float64) // 86400 % 7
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
    rig.must(*words, "--", PYTHON, "clicks.py")
days, chances = write("week.csv", range(7, 14), 3000)
scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
ratios = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    abs(ratios - 1).max() > 0.12,
    f"after Sunday's job, predicted over true clicks from Monday to Sunday are {ratios.round(2)}",
)
