#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Weekends are 0.6 higher in log odds and begin at California's midnight, but the times are in UTC.
After two such weekends, Friday and Monday are scored too high, and the weekend too low.

Kind: wrong answer.
--control: the times are local.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration

WEEK = 7 * 24
THIRD_FRIDAY = 2 * WEEK + 4 * 24


def columns(local_hours):
    return dict(time=as_times(local_hours + (0 if CONTROL else 8)))


series = TimedSeries("m", "lr", 30_000, lambda hours: 0.6 * (hours % WEEK >= 5 * 24), columns)
series.train(0, THIRD_FRIDAY)
ratios = series.calibration(THIRD_FRIDAY, THIRD_FRIDAY + 4 * 24, 24)
days = ["Friday", "Saturday", "Sunday", "Monday"]
end(*judge_calibration(dict(zip(days, ratios[:, None], strict=True)), 0.06))
