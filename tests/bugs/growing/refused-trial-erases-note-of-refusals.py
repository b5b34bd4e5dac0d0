#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, the gate refuses an hour that has lost half its clicks. Somebody then
tries the job's command on another folder of logs with --no-publish, and that trial is refused. The next
hourly run trains the bad hour together with the new one, publishes both and exits 0. Nobody has mended or
accepted anything.

It breaks the promises of docs/reference/growing-folders.md that a refused hour "cannot pass the gate among
good ones", and that each run exits 2 or 3 until its files are mended, removed or accepted.

--control: no trial is run.
"""

import rig
from rig.followed_hours import first_day, follow, predicted_over_true, rows_held, write_hour

first_day()
write_hour(24, kept_clicks=0.5)
follow().code in (2, 3) or rig.give_up("the bad hour was not refused")
if not rig.CONTROL:
    write_hour(100, kept_clicks=0.2, folder="other")
    follow("--no-publish", data="other").code in (2, 3) or rig.give_up("the trial was not refused")
write_hour(25)
result = follow()
rig.end(
    rows_held() == 26 * 3000,
    f"the next run exited {result.code}; the model has {rows_held() // 3000} of 26 hours, and predicts "
    f"{predicted_over_true():.2f} of later clicks",
)
