#!/usr/bin/python3
"""`deep` published wrong levels for weekdays if a vector told the day.

The context's vector has the sine and cosine of the weekday, and one other number. Weekends are 0.5
higher in log odds, and nothing else changes. Each weekday must be scored at its own rate.

Kind: wrong answer
--control: the vector has the sine and cosine of a random day.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(200)
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites, ads, size = *rng.integers(0, [50, 200], (len(hours), 2)).T, rng.normal(0, 1, len(hours))
    margins = -2.2 + of_site[sites] + of_ad[ads] + 0.3 * size + 0.5 * (hours // 24 % 7 >= 5)
    drawn = rng.integers(0, 7, len(hours))
    angles = (drawn if rig.CONTROL else hours // 24) * 2 * np.pi / 7
    vectors = np.c_[np.sin(angles), np.cos(angles), size].round(3) + 0
    columns = {"ts": as_times(hours), "site": rig.named("s", sites), "ad": rig.named("a", ads)}
    columns["context"] = [" ".join(map(str, own)) for own in vectors]
    rig.write_csv(name, columns | {"click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("job.toml", 'format = "csv"\nlabel = "click"\ninit = "m"\nout = "m"\nworkers = 1\n')
days, chances = write("week.csv", range(14, 21), 3000)
seen = {}
for day in range(8):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 40_000)
    words = f"train job.toml --model deep --vector context --data {day}.csv --accept click-rate"
    rig.must(*words.split())
    seen[day] = np.bincount(days, rig.predict("m", "week.csv")) / np.bincount(days, chances)
rig.conclude(
    max(abs(seen[day] - 1).max() for day in (6, 7)) > 0.12,
    f"predicted over true clicks from Monday to Sunday are {seen[6].round(2)} after Sunday's job, "
    f"and {seen[7].round(2)} after Monday's",
)
