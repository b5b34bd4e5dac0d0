#!/usr/bin/python3
"""The logs have no column of times, and lie in folders such as `dt=20240306`. Four ordinary nights are
trained, and then a holiday from the middle of that week. The late night must leave the level alone.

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
