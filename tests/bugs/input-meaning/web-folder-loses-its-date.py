#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. On a web server, a folder `date=2024-03-06` gives its rows no day, so a late night
sets the model's level.

The logs have no column of times, and lie in dated folders on the nginx of deploy/storage.sh. Four
ordinary days are trained with --only-new. Then a holiday from the middle of that week arrives late.
The job exits 0 without a warning, and the model then predicts about 0.79 of an ordinary day's
clicks. The same files, read through their path on the disk, give 1.02.

It breaks L10 and L12: the model is published at the level of the series' latest day in whatever
order the jobs ran, and a row's day comes from its path (docs/reference/levels.md).

The cause is DayOfPath in src/data/input/encode/timestamps.cc. It looks for "=" in the URL as it
stands, while nginx's index writes date%3D2024-03-06. So every folder that is found by listing,
under --only-new, by a wildcard or below a named folder, is undated, and its job counts as the day
after the last one. The reader of `key=value` columns does decode such names.

I would decode a web URL's names, without its query, before DayOfPath looks at them.

--control reads the same files through their path.
"""

import rig
from rig.impression_logs import deliver, impressions, outputs, without

rig.begin(110)
web = rig.Nginx()
logs = f"{web.files if rig.CONTROL else web.url}/logs/"
train = ["train", "--data", logs, "--format", "csv", "--label", "click"]
train += ["--init", "m", "--out", "m", "--only-new"]


def day_of(day, shift=0.0):
    return without(impressions(day, range(24), 1500, shift), "ts", "request")


def arrive(day, shift=0.0):
    deliver(f"{web.files}/logs/date=2024-03-{day:02}/part-0.csv", day_of(day, shift))


ordinary = day_of(20)
for day in (4, 5, 7, 8):
    arrive(day)
    rig.must(*train)
before = outputs("m", ordinary).mean() / ordinary["click"].mean()
if abs(before - 1) > 0.05:
    rig.give_up(f"the calibration was already {before:.2f}")

arrive(6, shift=-0.3)
late = rig.run(*train)
after = outputs("m", ordinary).mean() / ordinary["click"].mean()
rig.conclude(
    abs(after - 1) > 0.1,
    f"the late holiday's job exited {late.code}, and an ordinary day's calibration went from "
    f"{before:.2f} to {after:.2f}",
)
