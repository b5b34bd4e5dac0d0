#!/usr/bin/python3
"""A job that holds both tonight and a late night takes the level halfway back, though rows have dates.

Kind: wrong answer.
--control: the job holds only tonight.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration, must

series = TimedSeries("m", "lr", 20_000, lambda hours: 0.5 * (hours >= 24))
for day in 1, 2:
    series.train(24 * day, 24 * day + 24)
for day in (3,) if CONTROL else (0, 3):
    series.write(f"inbox/{day}.csv", 24 * day, 24 * day + 24, 20_000)
must(*"train --format csv --label click --accept all --init m --out m --data inbox".split())
end(*judge_calibration({"tomorrow": series.calibration(96, 120, 24)}, 0.07))
