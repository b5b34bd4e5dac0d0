#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. --only-new runs once a day, as the guide's nightly line does, on logs with a file for each
hour (logs/2024-03-05/07.csv) and no column of times. The click rate has the same daily cycle every day. The
second day is just like the first, but its run exits 3, and leaves peak hours untrained in `_refused`.
An earlier build trains each day whole and exits 0.

It breaks docs/reference/growing-folders.md ("the next run trains all that has arrived"), and
docs/reference/gate.md: a night passes if its click rate is near that of the last nights.

--control: the click rate has no daily cycle.
"""

import numpy as np
import rig
from rig.followed_hours import follow, rows_held
from rig.impression_logs import deliver, impressions, without

codes = []
for day in (4, 5):
    for hour in range(24):
        shift = 0 if rig.CONTROL else 0.5 * np.sin(hour / 24 * 2 * np.pi)
        log = without(impressions(day, [hour], 10_000, shift), "request", "ts")
        deliver(f"logs/2024-03-{day:02}/{hour:02}.csv", log)
    codes.append((result := follow()).code)
rig.end(
    any(codes) or rows_held() != 480_000,
    f"two like days exited {codes}; {rows_held() // 10_000} of 48 hours are trained: {rig.said(result)}",
)
