#!/usr/bin/python3
"""A campaign that does better at every weekend kept its Sunday's rate on Monday.

Four campaigns replace four others on the second day, so the level table takes their column. One of
them is 0.6 higher in log odds on Saturdays and Sundays. Each job ends on a Sunday.

Kind: wrong answer
--control: that campaign is the same on every day.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(115)
rng = np.random.default_rng(0)


def write(name, days, rows):
    """Day 0 is a Monday. Returns the campaigns, and the true chances."""
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    campaigns = rng.integers(0, 4, len(hours)) + 4 * (hours >= 24)
    is_lifted = (campaigns == 4) & (hours // 24 % 7 >= 5) & (not rig.CONTROL)
    margins = -2 + 0.1 * campaigns + 0.6 * is_lifted
    columns = {"ts": as_times(hours), "campaign": rig.named("c", campaigns)}
    rig.write_csv(name, columns | {"click": rig.clicks(rng, margins)})
    return campaigns, rig.sigmoid(margins)


for week in range(3):
    write(f"{week}.csv", range(7 * week, 7 * week + 7), 12_000)
    rig.must(*f"train --data {week}.csv --format csv --label click --init m --out m".split())
campaigns, chances = write("monday.csv", [21], 2000)
ratio = rig.predict("m", "monday.csv")[campaigns == 4].sum() / chances[campaigns == 4].sum()
rig.conclude(
    abs(ratio - 1) > 0.25,
    f"after three weekends, its Monday is scored at {ratio:.2f} of its clicks",
)
