#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, an hour's file with only a header makes every later run exit 2.

The manual says: "For an hour without rows, write a file with only a header", and Spark writes a
Parquet file without rows by itself. If such a file is all that is new, the run exits 2 with "--data
holds no rows", and lists it in MODEL/_refused. Every later run trains its new hours, tries that
file alone again, and exits 2, which the guide says to alert on. No --accept lifts it, not even
`all`, and there is nothing to mend. Real refusals then hide behind an alert that is always on.

It breaks O1, that a run exits 0 if there is nothing to train, and the advice of docs/your-logs.md.

--control gives that hour some rows.
"""

import rig
from rig.impression_logs import deliver, impressions, rows_of_series

rig.begin(110)
ROWS = 1500
train = ["train", "--data", "logs", "--format", "csv", "--label", "click", "--id", "request"]
train += ["--ignore", "request", "--init", "m", "--out", "m", "--only-new"]


def arrive(day, hour, rows=ROWS):
    name = f"logs/date=2024-03-{day:02}/hour={hour:02}/part-0.csv"
    deliver(name, impressions(day, [hour], rows))


for hour in range(24):
    arrive(4, hour)
rig.must(*train)

runs = []
for hour, rows in enumerate([ROWS if rig.CONTROL else 0, ROWS, ROWS]):
    arrive(5, hour, rows)
    runs.append(rig.run(*train))
runs.append(rig.run(*train, "--accept", "all"))
if rows_of_series("m") < 26 * ROWS:
    rig.conclude(True, f"the later hours were not trained: {rig.said(runs[2])}")
codes = [run.code for run in runs]
rig.conclude(
    any(codes), f"three hourly runs and one with --accept all exited {codes}: {runs[-1].last}"
)
