#!/usr/bin/python3
"""The logs have no column of times, and lie in folders such as `date=2024-03-06` on a web server, whose
index writes `date%3D2024-03-06`. Four ordinary days are trained with --only-new, and then a holiday
from the middle of that week arrives. The late night must leave the level alone.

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
