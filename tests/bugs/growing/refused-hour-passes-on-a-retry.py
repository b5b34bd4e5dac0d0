#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, an hour has lost 45% of its clicks, and is refused. Nobody touches it. The next
hours are sound, and have a sixth fewer clicks than the day before. A few runs later the bad hour is published,
the run exits 0 and the alert stops.

It breaks docs/nightly.md ("Each run exits 2 or 3 until you mend or remove its files") and the same promise under
"Refused files" in docs/reference/growing-folders.md.

--control: the next hours have the usual rate.
"""

import numpy as np
import rig
from rig.followed_hours import follow, rows_held
from rig.impression_logs import deliver, impressions, without


def arrive(day, hour, shift=0.0, kept_clicks=1.0):
    log = without(impressions(day, [hour], 6000, shift), "request")
    log["click"] = log["click"] * (np.random.default_rng(1).random(6000) < kept_clicks)
    deliver(f"logs/date=2024-03-{day:02}/hour={hour:02}/part-0.csv", log)


for hour in range(24):
    arrive(8, hour)
follow().code == 0 or rig.give_up("the first day was not trained")
arrive(9, 0, kept_clicks=0.55)
follow().code == 3 or rig.give_up("the bad hour was not refused")
codes = []
for hour in range(1, 6):
    arrive(9, hour, shift=0 if rig.CONTROL else -0.22)
    codes.append(follow().code)
hours = rows_held() // 6000
rig.end(hours > 29, f"the next runs exited {codes}; 29 hours are sound, and the model has {hours}")
