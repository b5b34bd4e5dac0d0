#!/usr/bin/python3
"""With very long lists and several outputs, `deep` published wrong levels for weekdays.

Each ad has a list of 1,600 items, and rows have six labels. Weekends are 0.5 higher in log odds,
and nothing else changes. Each output's probe has room for a single such row, and what a job learns
about that row's ad must not pass for a change of the level.

Kind: wrong answer
--control: the lists have two items.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(400)
LABELS = [f"label{number}" for number in range(6)]
ITEMS = 2 if rig.CONTROL else 1600
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.5, 50), rng.normal(0, 0.8, 300)
lists = np.array(["|".join(map(str, rng.integers(0, 9999, ITEMS))) for _ in of_ad], object)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads = rng.integers(0, 50, len(hours)), rng.integers(0, 300, len(hours))
    margins = -1 + of_site[sites] + of_ad[ads] + 0.5 * (hours // 24 % 7 >= 5)
    ids = {"site": rig.named("s", sites), "ad": rig.named("a", ads), "seen": lists[ads]}
    labels = {label: rig.clicks(rng, margins) for label in LABELS}
    rig.write_csv(name, {"ts": as_times(hours), **ids, **labels})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write(
    "job.toml",
    f'format = "csv"\nlabel = {LABELS}\nlist = "seen:|"\nevent-time = "ts"\nworkers = 1\n',
)
for day in 4, 5, 6:  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 10_000)
    rig.must(
        *f"train job.toml --model deep --data {day}.csv --init m --out m --accept click-rate".split()
    )
days, chances = write("next.csv", [11], 2000)
printed = rig.must("predict", "m", "--data", "next.csv").out
scores = np.array([line.replace(",", " ").split() for line in printed.splitlines()[-2000:]], float)
ratios = scores.mean(0) / chances.mean()
rig.conclude(
    abs(ratios - 1).max() > 0.12,
    f"after Sunday's job, the outputs score a Friday at {ratios.round(2)} times their rates",
)
