#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Under --event-time, a module that reads a wide vector publishes wrong levels for weekdays.

Kind: WRONG ANSWER.

Each ad has a vector of 1,536 numbers, the usual size of a text embedding. Only its first eight matter, and
the module uses only those. Weekends are 0.5 higher in log odds, and nothing else changes. Every job exits
0, but the days of the next week are scored 20% or more off.

Promise: docs/pytorch.md: with --event-time each output is calibrated to the latest day, and gets a level
for each weekday. The option is refused only above 4,096 numbers a row.

Cause: RenewProbe() in src/learn/calibration/probe.cc gives the probe 48 KiB, at 16 bytes a number. That is
one row here, and three for 768 numbers. The probe's mean score is the anchor by which TableUpdate compares
the days of different jobs. So whatever a job learns about that one row's ad is taken for a difference
between its day and the earlier ones, and becomes part of the weekend's level.

Cure: keep at least a few hundred rows, outside the report if need be, or refuse such rows.

--control: the vectors have only the eight numbers that matter.
"""

import subprocess

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(400)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
WIDTH = 8 if rig.CONTROL else 1536
MODULE = f"""
import sys, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids, self.text = nt.Embedding(["site", "ad"], 8), nt.Vector("text", {WIDTH})
        self.network = nn.Sequential(nn.Linear(24, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        inputs = [self.ids(batch).flatten(1), self.text(batch)[:, :8]]
        return self.network(torch.cat(inputs, 1)) + batch.base_odds

if sys.argv[1:]:
    print(*nt.load("m", Clicks).predict(sys.argv[1]))
else:
    nt.train(Clicks)
"""
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.5, 50), rng.normal(0, 0.8, 300)
vectors = rng.normal(0, 1, (300, 8)).round(1)
of_ad += 0.4 * vectors[:, 0] * vectors[:, 1]
texts = np.array([" ".join(map(str, own)) + " 1" * (WIDTH - 8) for own in vectors], object)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads = rng.integers(0, 50, len(hours)), rng.integers(0, 300, len(hours))
    margins = -2 + of_site[sites] + of_ad[ads] + 0.5 * (hours // 24 % 7 >= 5)
    ids = {"site": rig.named("s", sites), "ad": rig.named("a", ads), "text": texts[ads]}
    rig.write_csv(name, {"ts": as_times(hours), **ids, "click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nevent-time = "ts"\nworkers = 1\n')
days, chances = write("week.csv", range(14, 21), 1500)
seen = {}
for day in range(4, 8):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 20_000)
    words = f"run job.toml --data {day}.csv --init m --out m --accept click-rate".split()
    rig.must(*words, "--", PYTHON, "clicks.py")
    if day >= 6:
        scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
        seen[day] = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    max(abs(ratios - 1).max() for ratios in seen.values()) > 0.12,
    f"predicted over true clicks from Monday to Sunday are {seen[6].round(2)} after Sunday's job, "
    f"and {seen[7].round(2)} after Monday's",
)
