#!/usr/bin/python3
"""A series that began with a history never forgets its old weeks, so they outvote a new pattern.

A week in one job is followed by a week of nights, and then by weekly jobs. After ten weeks, weekends
turn 0.5 higher in log odds. Five weeks later they must be scored so.

Kind: wrong answer.
--control: no history.
"""

from rig import CONTROL, TimedSeries, allow_commands, end, judge_calibration

allow_commands(170)
WEEK = 7 * 24
series = TimedSeries("m", "lr", 6_000, lambda h: 0.5 * (h // 24 % 7 >= 5) * (h >= 10 * WEEK))
if not CONTROL:
    series.train(0, WEEK)
for hour in range(WEEK, 2 * WEEK, 24):
    series.train(hour, hour + 24)
for hour in range(2 * WEEK, 15 * WEEK, WEEK):
    series.train(hour, hour + WEEK)
ratios = series.calibration(15 * WEEK, 16 * WEEK, 5 * 24)
end(*judge_calibration({"workdays and weekend": ratios}, 0.12))
