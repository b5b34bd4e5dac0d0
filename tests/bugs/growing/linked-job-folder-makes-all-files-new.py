#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. The hourly recipe of docs/nightly.md is followed word for word, on a machine where
/srv/clicks is a link to a data disk. The base is trained in that folder with `nightjar train
clicks.toml`, and cron runs `nightjar train /srv/clicks/clicks.toml`. The first cron run takes every
trained file for new, and refuses them all as repeats along with the new hour. That hour is never
trained, and every later run reads the whole history again and exits 2.

It breaks the promise of docs/reference/growing-folders.md that --only-new takes the files that the
model has not had. The job file and its `data` never changed. Steps 4 and 6 of the recipe mix the
two forms of the command again.

--control makes /srv/clicks a real folder."""

import os

from rig import CONTROL, end, must, path, run, write
from rig.cron_hours import ROWS, rows_held, write_hour

os.makedirs("srv")
os.makedirs("srv/clicks" if CONTROL else "disk/clicks")
if not CONTROL:
    os.symlink(path("disk/clicks"), "srv/clicks")
os.chdir("srv/clicks")
JOB = 'data = "logs"\nformat = "csv"\nlabel = "click"\nworkers = 1\nonly-new = true\n'
write("clicks.toml", JOB + 'init = "models/live"\nout = "models/live"\n')
for hour in range(24):
    write_hour(hour)
must("train", "clicks.toml")
runs = []
for hour in 24, 25, 26:
    write_hour(hour)
    runs.append(run("train", path("srv/clicks/clicks.toml")))
trained = rows_held("models/live") // ROWS - 24
end(
    trained != 3 or any(each.code != 0 for each in runs),
    f"the three hourly runs exited {[each.code for each in runs]} and trained {trained} hours; "
    f"the first began with '{runs[0].err.partition(',')[0]}'",
)
