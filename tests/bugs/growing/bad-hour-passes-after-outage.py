#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, the hourly command misses three runs. One of the four hours that have
arrived meanwhile has lost most of its clicks. By itself that hour is refused. Now the next run trains all four
as one job, publishes it and exits 0, and the model predicts far too few clicks.

It breaks the promise of docs/reference/growing-folders.md that a bad hour "cannot pass the gate among good
ones", and that of docs/reference/gate.md that a job which has lost clicks is refused.

--control: no run is missed.
"""

import rig
from rig.followed_hours import first_day, follow, predicted_over_true, rows_held, write_hour

first_day()
for hour in range(24, 28):
    write_hour(hour, kept_clicks=0.3 if hour == 26 else 1)
    if rig.CONTROL or hour == 27:
        result = follow()
rig.end(
    result.code == 0 and rows_held() == 28 * 3000,
    f"the last run exited {result.code}; the model has {rows_held() // 3000} of 28 hours, and predicts "
    f"{predicted_over_true():.2f} of later clicks",
)
