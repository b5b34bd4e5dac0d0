#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`lr` publishes wrong levels for weekdays if a number also tells the day.

Beside its time, each row has the hour of the week as a number from 0 to 168. Weekends are 0.5 higher
in log odds. After a week of nightly jobs, some days are scored about 12% off. The probe measures a
weekday without that number, and so misses what the model has learnt from it.

Kind: wrong answer
--control ignores the number.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(115)
rng = np.random.default_rng(0)
of_site = rng.normal(0, 0.5, 50)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites = rng.integers(0, 50, len(hours))
    margins = -2.2 + of_site[sites] + 0.5 * (hours // 24 % 7 >= 5)
    columns = {"ts": as_times(hours), "site": rig.named("s", sites), "n": (hours % 168).round(2)}
    rig.write_csv(name, columns | {"click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


words = "--format csv --label click --init m --out m --workers 1 --accept click-rate".split()
for day in range(7):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 40_000)
    rig.must(
        "train", "--data", f"{day}.csv", *words, "--ignore" if rig.CONTROL else "--numeric", "n"
    )
days, chances = write("week.csv", range(7, 14), 3000)
ratios = np.bincount(days, rig.predict("m", "week.csv")) / np.bincount(days, chances)
rig.conclude(
    abs(ratios - 1).max() > 0.06,
    f"predicted over true clicks from Monday to Sunday are {ratios.round(2)}",
)
