#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. One file of a growing folder is a symbolic link. It is trained, and its target is later deleted with
the old days. From then on every run exits 1 and trains nothing, where the guide alerts only on 2 and 3.

It breaks docs/reference/growing-folders.md ("A file that needs you holds up no others"; a deleted trained file
changes nothing), and docs/nightly.md ("After any other failure, the next run recovers by itself").

Cause: ListGrowingInput fails as a whole on one entry that it cannot stat, before any file gets a verdict.

--control: the link is deleted too.
"""

import os

import rig
from rig.followed_hours import first_day, follow, rows_held, write_hour

first_day()
target = write_hour(24, folder="archive")
os.symlink(target, "logs/clicks-024.csv")
follow().code == 0 or rig.give_up("the link was not trained")
os.remove(target)
if rig.CONTROL:
    os.remove("logs/clicks-024.csv")
write_hour(25)
results = [follow(), follow()]
hours = rows_held() // 3000
rig.end(
    hours < 26,
    f"two runs exited {[r.code for r in results]}; {hours} of 26 hours are trained: {results[1].last}",
)
