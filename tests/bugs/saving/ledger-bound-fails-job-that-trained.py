#!/usr/bin/python3
"""A `deep` job on one file of 3 million rows failed midway, although release 2f8793e8 trains it.

The shuffled rows have 270 dates without a time of day, six labels, and three columns of 30 values, of
which four are in use each day. The job exits 1 with "the job's counts for each file and date have
outgrown 248 MiB", and repeating the command does not help. No limit or upgrade step tells of that.
--control: 90 dates.

It breaks the promise that what followed an earlier release's manual keeps working.
"""

import datetime

import numpy as np
import rig

ROWS, DAYS = 3_000_000, 90 if rig.CONTROL else 270
rng = np.random.default_rng(1)
dates = np.array([str(datetime.date(2024, 1, 1) + datetime.timedelta(n)) for n in range(DAYS)])
day = rng.integers(0, DAYS, ROWS)
columns = {f"y{n}": (rng.random(ROWS) < 0.2).astype(int) for n in range(6)}
columns["date"] = dates[day]
for name in ("campaign", "creative", "slot"):
    in_use = np.array([rng.permutation(30)[:4] for _ in range(DAYS)])
    columns[name] = rig.named(name[:2], in_use[day, rng.integers(0, 4, ROWS)])
rig.write_csv("logs.csv", columns)
del columns

words = ["train", "--model=deep", "--format=csv", "--data=logs.csv", "--event-time=date", "--out=m"]
words += ["--layers=8", "--width=4", "--workers=2", "--accept=all"]
words += [f"--label=y{n}" for n in range(6)]
first = rig.run(*words)
if first.code == 0:
    rig.end(False, "the job published its model")
last = first.err.strip().splitlines()[-1]
if "outgrown" not in last:
    rig.give_up(last)
again = rig.run(*words)
rig.end(again.code != 0, f"the job exited {first.code}, and {again.code} when repeated: {last}")
