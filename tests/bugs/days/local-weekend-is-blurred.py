#!/usr/bin/python3
"""Weekends are 0.6 higher in log odds and begin at California's midnight, but the times are in UTC.
After two such weekends, Friday and Monday were scored too high, and the weekend too low. A job that
ended on a local Sunday was worse: it predicted 1.26 of the next Friday's clicks.

Kind: wrong answer.
--control: the times are local.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration

WEEK = 7 * 24
THIRD_FRIDAY = 2 * WEEK + 4 * 24


def columns(local_hours):
    return dict(time=as_times(local_hours + (0 if CONTROL else 8)))


def weekend(hours):
    return 0.6 * (hours % WEEK >= 5 * 24)


ratios = {}
for name, hours, friday in (
    ("Thursday", THIRD_FRIDAY, THIRD_FRIDAY),
    ("Sunday", 3 * WEEK, THIRD_FRIDAY + WEEK),
):
    series = TimedSeries(name, "lr", 30_000, weekend, columns)
    series.train(0, hours)
    ratios[f"Friday to Monday, after a {name}"] = series.calibration(friday, friday + 4 * 24, 24)
end(*judge_calibration(ratios, 0.06))
