#!/usr/bin/python3
"""A fixed bug, as its tester described it.

UNTRUE STATEMENT. The hourly logs are on a share that /etc/fstab lists. It is not mounted after a reboot.
Each run of the --only-new command then says "No new files have arrived" and exits 0, while hours arrive and
the model ages. The guide tells operators to alert on exit codes. Without --only-new, the same empty folder is
refused.

It breaks the promise of docs/reference/growing-folders.md that a run trains all that has arrived, and that of
docs/your-logs.md that an empty folder is refused unless its writer marked it. The guide calls this a limit, but
the two cases differ: the folder is a mount point with nothing mounted, and every trained file has gone at once.

--control: the share is mounted. Needs root.
"""

import os

import rig
from rig.followed_hours import first_day, follow, rows_held, write_hour

for name in "share", "logs":
    os.mkdir(name)
rig.write("fstab", f"{rig.path('share')} {rig.path('logs')} none bind 0 0\n")
if os.path.exists("/etc/fstab"):
    rig.call("mount", "--bind", "fstab", "/etc/fstab")
rig.call("mount", "--bind", "share", "logs")
first_day()
write_hour(24, folder="share")
if not rig.CONTROL:
    rig.call("umount", "logs")
result = follow()
rig.end(
    result.code == 0 and rows_held() < 25 * 3000,
    f"the run exited {result.code} with {rows_held() // 3000} of 25 hours trained: {rig.said(result)}",
)
