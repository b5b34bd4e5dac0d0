#!/usr/bin/python3
"""If only the paths have dates, a night that is trained late takes the level back to its own.

Kind: wrong answer.
--control: the nights are trained in order.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration

series = TimedSeries("m", "lr", 20_000, lambda hours: 0.3 * (hours >= 24), lambda hours: {})
for day in (0, 1, 2) if CONTROL else (1, 2, 0):
    series.train(24 * day, 24 * day + 24)
end(*judge_calibration({"tomorrow": series.calibration(72, 96, 24)}, 0.08))
