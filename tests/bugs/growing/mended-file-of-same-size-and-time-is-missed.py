#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, an hour's labels are corrected after it was trained. A label has one digit, so
the file keeps its size, and its writer gives each file the time of its hour. Every later run says that no new
files have arrived and exits 0, so the model keeps the wrong labels and nobody is told.

It breaks the promise of docs/reference/growing-folders.md that a trained file with other rows makes the run exit
2. The page calls this a limit, but on a local disk the new file has another inode and another time of change.

--control: the corrected file has a new time.
"""

import os

import rig
from rig.followed_hours import first_day, follow, write_hour

first_day()
file = write_hour(24, kept_clicks=0.85)
follow().code == 0 or rig.give_up("the hour was not trained")
old = file.stat()
mended = write_hour(24, folder="staging")
mended.stat().st_size == old.st_size or rig.give_up("the size has changed")
if not rig.CONTROL:
    os.utime(mended, ns=(old.st_atime_ns, old.st_mtime_ns))
mended.replace(file)
result = follow()
rig.end(
    result.code == 0 and "No new files" in result.err,
    f"the run exited {result.code}: {rig.said(result)[:200]}",
)
