#!/usr/bin/python3
"""With a wide vector, `deep` published wrong levels for weekdays.

Each ad has a vector of 1,536 numbers, the usual size of a text embedding. Weekends are 0.5 higher
in log odds, and nothing else changes. The level table had room for a single row, so what a job
learnt about that row's ad passed for a change of the level. Weekends were scored at 0.70.

--control: the vectors have only the eight numbers that matter.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(400)
WIDTH = 8 if rig.CONTROL else 1536
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.5, 50), rng.normal(0, 0.8, 300)
vectors = rng.normal(0, 1, (300, 8)).round(1)
of_ad += 0.4 * vectors[:, 0] * vectors[:, 1]
texts = np.array([" ".join(map(str, own)) + " 0.01" * (WIDTH - 8) for own in vectors], object)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads = rng.integers(0, 50, len(hours)), rng.integers(0, 300, len(hours))
    margins = -2 + of_site[sites] + of_ad[ads] + 0.5 * (hours // 24 % 7 >= 5)
    ids = {"site": rig.named("s", sites), "ad": rig.named("a", ads), "text": texts[ads]}
    rig.write_csv(name, {"ts": as_times(hours), **ids, "click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("job.toml", 'format = "csv"\nlabel = "click"\nevent-time = "ts"\nworkers = 1\n')
days, chances = write("week.csv", range(14, 21), 1500)
seen = {}
for day in range(4, 8):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 20_000)
    words = f"train job.toml --model deep --vector text --data {day}.csv --init m --out m --accept click-rate".split()
    rig.must(*words)
    if day >= 6:
        scores = rig.predict("m", "week.csv")
        seen[day] = np.bincount(days, scores) / np.bincount(days, chances)
rig.conclude(
    max(abs(ratios - 1).max() for ratios in seen.values()) > 0.12,
    f"predicted over true clicks from Monday to Sunday are {seen[6].round(2)} after Sunday's job, "
    f"and {seen[7].round(2)} after Monday's",
)
