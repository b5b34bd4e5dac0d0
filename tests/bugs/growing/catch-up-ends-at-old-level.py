#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new and --level latest, eight hourly files have piled up. After the first four, the
click rate has really halved for good, so the user runs the command with --accept click-rate. It exits 0, and
the published model has the level from before the change.

It breaks docs/reference/levels.md: the model predicts at the level of the latest rows.

--control: the same command runs after each hour.
"""

import rig
from rig.followed_hours import follow, rows_held, write_hour

for hour in range(24):
    write_hour(hour)
follow("--level=latest").code == 0 or rig.give_up("the first day was not trained")
for hour in range(24, 32):
    write_hour(hour, kept_clicks=1 if hour < 28 else 0.5)
    if rig.CONTROL or hour == 31:
        result = follow("--level=latest", "--accept=click-rate")
        result.code == 0 or rig.give_up(rig.said(result))
later = [write_hour(500 + hour, kept_clicks=0.5, folder="later") for hour in range(10)]
clicks = sum(line.startswith("1") for file in later for line in file.read_text().splitlines())
ratio = rig.predict("live", "later").sum() / clicks
rig.end(
    ratio > 1.3,
    f"the model has {rows_held() // 3000} of 32 hours, and predicts {ratio:.2f} of later clicks",
)
