#!/usr/bin/python3
"""A holiday in the last of four weeks is repeated if the weeks are one job.

Its clicks are 0.4 lower in log odds. The mean of the four Wednesdays would be 8% low.

Kind: wrong answer.
--control: no holiday.
"""

from rig import CONTROL, TimedSeries, allow_commands, end, judge_calibration

allow_commands(170)
WEEK = 7 * 24
series = TimedSeries("m", "lr", 16_000, lambda h: (0 if CONTROL else -0.4) * (h // 24 == 23))
series.train(0, 4 * WEEK)
end(*judge_calibration({"Wednesday": series.calibration(4 * WEEK, 5 * WEEK, 24)[2]}, 0.13))
