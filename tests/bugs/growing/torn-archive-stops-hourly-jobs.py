#!/usr/bin/python3
"""A fixed bug, as its tester described it.

STALL. Under --only-new, one hour whose gzip file was cut short stops all training for good, and
every run exits 1. The sound hours that arrive later are never trained. The guide tells operators to
alert on exit codes 2 and 3 only, since "the others heal at the next run".

It breaks the promise of docs/reference/growing-folders.md that "a bad hour holds up no others", and
step 5 of the hourly recipe in docs/nightly.md.

--control leaves the archive whole."""

from rig import CONTROL, end, give_up
from rig.cron_hours import ROWS, cron, deliver, rows_held, write_hour

NAME = "part-0.csv.gz"
for hour in range(24):
    write_hour(hour, NAME)
if cron().code != 0:
    give_up("the first day was not trained")
file = write_hour(24, NAME)
if not CONTROL:  # Its writer died half way.
    deliver(file, file.read_bytes()[: file.stat().st_size // 2])
runs = [cron()]
for hour in range(25, 31):
    write_hour(hour, NAME)
    runs.append(cron())
trained = rows_held() // ROWS - 24
end(
    trained < 6,
    f"six sound hours arrived after hour 24, and {trained} hours were trained; the seven runs "
    f"exited {[run.code for run in runs]}, the last with: ...{runs[-1].last[-70:]}",
)
