#!/usr/bin/python3
"""Under --event-time, a module that read a wide vector published wrong levels for weekdays.

Each ad has a vector of 1,536 numbers, of which the module uses eight. After Sunday's job, Monday
was scored at 1.56. The levels must be right, or the first job must be refused with its cause.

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
    done = rig.run(*words, "--", PYTHON, "clicks.py")
    if day == 4 and done.code == 2 and "Numbers or a Vector" in done.err:
        rig.conclude(False, f"the first job was refused: {done.last}")
    if done.code:
        rig.give_up(rig.said(done))
    if day >= 6:
        scores = np.array(subprocess.check_output([PYTHON, "clicks.py", "week.csv"]).split(), float)
        seen[day] = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    max(abs(ratios - 1).max() for ratios in seen.values()) > 0.12,
    f"predicted over true clicks from Monday to Sunday are {seen[6].round(2)} after Sunday's job, "
    f"and {seen[7].round(2)} after Monday's",
)
