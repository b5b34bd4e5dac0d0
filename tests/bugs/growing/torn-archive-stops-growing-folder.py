#!/usr/bin/python3
"""A fixed bug, as its tester described it.

STALL. One truncated gzip file in a growing folder stops the training of all later hours for good.

A logger that is killed leaves its hour's .csv.gz without an end. From then on, every run of
`train --only-new` exits 1 and trains nothing, although sound hours keep arriving. The file is never
listed in MODEL/_refused. The guide tells the operator to alert on exit codes 2 and 3 only, because
"the others heal at the next run", but this one never heals.

It breaks O6 and O9: a bad hour holds up no later ones, and the guide's cron line keeps the model an
hour behind (docs/reference/growing-folders.md, and step 5 of docs/nightly.md). A Parquet file that
lost its footer in the same way, and a file with too many torn lines, do let the later hours pass.

The script accepts a run that trains the later hours, or one that exits 2 or 3 and names the file.
--control leaves the archive whole.
"""

import os

import rig
from rig.impression_logs import deliver, impressions, rest, rows_of_series

rig.begin(110)
ROWS = 1500
train = ["train", "--data", "logs", "--format", "csv", "--label", "click", "--id", "request"]
train += ["--ignore", "request", "--init", "m", "--out", "m", "--only-new"]


def arrive(day, hour):
    name = f"logs/date=2024-03-{day:02}/hour={hour:02}/part-0.csv.gz"
    deliver(name, impressions(day, [hour], ROWS))
    return name


for hour in range(24):
    arrive(4, hour)
rig.must(*train)

torn = arrive(5, 0)
if not rig.CONTROL:
    os.truncate(torn, os.path.getsize(torn) * 2 // 3)
    rest(torn)
runs = [rig.run(*train)]
for hour in (1, 2, 3):
    arrive(5, hour)
    runs.append(rig.run(*train))

later = rows_of_series("m") - 24 * ROWS
alerts = runs[-1].code in (2, 3) and torn in runs[-1].err
rig.conclude(
    later < 3 * ROWS and not alerts,
    f"four hourly runs exited {[run.code for run in runs]} and trained {later} rows, while three "
    f"sound later hours hold {3 * ROWS}: {runs[-1].last[-110:]}",
)
