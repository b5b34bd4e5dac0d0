#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, a trained file that has a new time and the very same bytes is
called changed if the logs have gained a column since it was trained, or if it has one damaged line.
Every run then exits 2 and trains nothing, not even the new hours. Restoring the logs from a backup,
or `rsync` without -t, gives files new times.

It breaks the promise of docs/reference/growing-folders.md: "A trained file has another time, but
the same rows: it is left out." The message is untrue too, and its first remedies are to train the
rows twice or to replay.

--control leaves the times alone."""

import os
import time

from rig import CONTROL, end, give_up, scratch
from rig.cron_hours import ROWS, cron, deliver, place_of, rows_held, text_of, write_hour


def with_new_column(hour):
    head, *rows = text_of(hour).splitlines()
    lines = [f"{head},device", *(f"{row},d{n % 3}" for n, row in enumerate(rows))]
    deliver(place_of(hour), "\n".join(lines) + "\n")


def with_damaged_line(hour):
    lines = text_of(hour).splitlines()
    deliver(place_of(hour), "\n".join([*lines[:100], "0,s", *lines[100:]]) + "\n")


failures = []
for write_later, touched in (with_new_column, 3), (with_damaged_line, 24):
    with scratch():
        for hour in range(25):
            (write_hour if hour < 24 else write_later)(hour)
            if hour >= 23 and cron().code != 0:
                give_up(f"the run after hour {hour} failed")
        if not CONTROL:
            os.utime(place_of(touched), (time.time() - 30,) * 2)
        write_later(25)
        result = cron()
        if result.code != 0 or rows_held() != 26 * ROWS:
            said = result.last.partition("already holds")[2][:70]
            failures.append(f"{write_later.__name__}: exit {result.code}, '{said}'")
end(bool(failures), "; ".join(failures) or "both series trained the new hour, and nothing twice")
