#!/usr/bin/python3
"""A series of weekly jobs repeats a holiday a week later.

Wednesdays are like other days, except in the fourth week, when clicks are 0.4 lower in log odds.
The model then predicts 0.73 of the next Wednesday's clicks.

Kind: wrong answer.
--control: no holiday.
"""

from rig import CONTROL, TimedSeries, allow_commands, end, judge_calibration

allow_commands(170)
WEEK = 7 * 24


def level(hours):
    days = hours // 24
    return 0.3 * (days % 7 >= 5) - (0 if CONTROL else 0.4) * (days == 23)


ratios = {}
for model in ("lr", "deep"):
    series = TimedSeries(model, model, 20_000, level)
    for week in range(4):
        series.train(week * WEEK, (week + 1) * WEEK)
    days = series.calibration(4 * WEEK, 5 * WEEK, 24)
    ratios[model] = days / days.mean()  # The last job's level includes its holiday.
end(*judge_calibration(ratios, 0.14))
