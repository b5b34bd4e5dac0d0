#!/usr/bin/python3
"""A series gained a list column, and then scored whole days 40 to 80% too high.

Weekends are 0.5 higher in log odds. From the first Saturday of an `lr` series on, the logs have a
list of tags. The clicks are as they were, so every weekday must keep its level.

Kind: wrong answer
--control: the logs have the list from the first night.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(200)
rng = np.random.default_rng(0)
of_site, of_tag = rng.normal(0, 0.5, 50), np.r_[0.9, 0.6, 0.5, rng.normal(0, 0.4, 27)]
shares = 1 / np.arange(1, 31)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites = rng.integers(0, 50, len(hours))
    tags = [np.unique(own) for own in rng.choice(30, (len(hours), 4), p=shares / shares.sum())]
    margins = -3.2 + of_site[sites] + [of_tag[own].sum() for own in tags]
    margins += 0.5 * (hours // 24 % 7 >= 5)
    columns = {"ts": as_times(hours), "site": rig.named("s", sites)}
    if days[0] >= 5 or rig.CONTROL:
        columns["tags"] = [f"[{' '.join(map(str, own))}]" for own in tags]
    rig.write_csv(name, columns | {"click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("job.toml", 'format = "csv"\nlabel = "click"\ninit = "m"\nout = "m"\nworkers = 1\n')
days, chances = write("week.csv", range(7, 14), 3000)
seen = {}
for day in range(3, 8):  # Day 0 is a Monday.
    write(f"{day}.csv", [day], 25_000)
    rig.must("train", "job.toml", "--data", f"{day}.csv", "--accept", "click-rate")
    seen[day] = np.bincount(days, rig.predict("m", "week.csv")) / np.bincount(days, chances)
rig.conclude(
    max(abs(seen[day] - 1).max() for day in (6, 7)) > 0.15,
    f"predicted over true clicks from Monday to Sunday are {seen[6].round(2)} after Sunday's job, "
    f"and {seen[7].round(2)} after Monday's",
)
