#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. A folder `dt=20240306` gives its rows no day, so a late night sets the level.

That is a usual name of a Hive partition, and the schema reads YYYYMMDD as a date everywhere else.
The logs have no column of times. Four ordinary nights are trained, and then a holiday from the
middle of that week is trained late. The job exits 0 without a warning, and the model predicts about
0.79 of an ordinary day's clicks. With folders such as `dt=2024-03-06` it predicts 1.02. The folders
year=2024/month=03/day=06 fail in the same way.

It breaks L10 and L12: a row's day comes from "a folder or file whose whole name is a date", and a
late night leaves the level alone (docs/reference/levels.md).

The cause is DayOfPath in src/data/input/encode/timestamps.cc, which takes only YYYY-MM-DD, although
NamesDate and ValuesOfFolders in src/data/input/schema/find_columns.cc know both other forms. A
folder with one value is no column, so nothing else gives the night its day.

I would have DayOfPath take the forms that find_columns.cc takes.

--control writes the dates with dashes.
"""

import rig
from rig.impression_logs import deliver, impressions, outputs, without

rig.begin(110)


def day_of(day, shift=0.0):
    return without(impressions(day, range(24), 1500, shift), "ts", "request")


def night(day, shift=0.0):
    folder = f"logs/dt=2024-03-{day:02}" if rig.CONTROL else f"logs/dt=202403{day:02}"
    deliver(f"{folder}/part-0.csv", day_of(day, shift))
    return [
        "train",
        "--data",
        folder,
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
    ]


ordinary = day_of(20)
for day in (4, 5, 7, 8):
    rig.must(*night(day))
before = outputs("m", ordinary).mean() / ordinary["click"].mean()
if abs(before - 1) > 0.05:
    rig.give_up(f"the calibration was already {before:.2f}")
late = rig.run(*night(6, shift=-0.3))
after = outputs("m", ordinary).mean() / ordinary["click"].mean()
rig.conclude(
    abs(after - 1) > 0.1,
    f"the late holiday's job exited {late.code}, and an ordinary day's calibration went from "
    f"{before:.2f} to {after:.2f}",
)
