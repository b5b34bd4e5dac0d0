#!/usr/bin/python3
"""A fixed bug, as its tester described it.

LOSS OF A TRAINED HOUR. The cron lines of docs/nightly.md run. Hour 0 has a truly low click rate, and the
operator runs the hourly command once with --accept click-rate, which publishes it. The line of 02:20 then
replaces the live model with one that lacks that hour, and exits 2. Hourly runs refuse the hour again.

It breaks docs/nightly.md: "If they are right, run the command once with --accept", and the second line "adds
the newest hours".

--control: the hour has the usual rate.
"""

import rig
from rig.followed_hours import first_day, follow, rows_held, write_hour

first_day("live", "nightly")
write_hour(24, kept_clicks=1 if rig.CONTROL else 0.45)
follow("--accept=click-rate").code == 0 or rig.give_up("the hour was not accepted")
write_hour(25), write_hour(26)
follow().code == 0 and rows_held() == 27 * 3000 or rig.give_up("the next hours were not trained")
codes = [follow(init="nightly").code, follow().code]
hours = rows_held() // 3000
rig.end(
    hours < 27,
    f"the rebuild and the next hourly run exited {codes}; the live model has {hours} of its 27 hours",
)
