#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A team runs the hourly and nightly cron lines of docs/nightly.md. Five hours of a day have
lost most of their clicks, and the hourly job refuses them, run after run. At night the nightly job trains them
among the day's other hours, and the second line puts that model in the live one's place. From then on every
hourly run exits 0, so the alert stops although nobody has mended or accepted anything, and both models have
learnt the wrong labels for good.

It breaks the promises of docs/reference/growing-folders.md that a refused hour "cannot pass the gate among
good ones", and that each run exits 2 or 3 until its files are mended, removed or accepted. The guide only
asks the operator to mend such files before the night.

--control: the hours are mended before the night.
"""

import rig
from rig.followed_hours import first_day, follow, predicted_over_true, rows_held, write_hour

first_day("live", "nightly")
BAD = range(40, 45)
for hour in range(24, 48):
    write_hour(hour, kept_clicks=0.4 if hour in BAD else 1)
    if hour == 39 or hour in BAD or hour == 47:
        code = follow().code
code in (2, 3) or rig.give_up("the bad hours were not refused")
for hour in BAD if rig.CONTROL else []:
    write_hour(hour)
nightly = follow("--accept", "changed", init="nightly", out="nightly")
write_hour(48)
rebuilt = follow(init="nightly")
write_hour(49)
hourly = follow()
rig.end(
    not rig.CONTROL and rows_held() == 50 * 3000,
    f"the nightly lines exited {nightly.code} and {rebuilt.code}, and the next hourly run {hourly.code}; the "
    f"live model has {rows_held() // 3000} of 50 hours, and the nightly one predicts "
    f"{predicted_over_true('nightly'):.2f} of later clicks",
)
