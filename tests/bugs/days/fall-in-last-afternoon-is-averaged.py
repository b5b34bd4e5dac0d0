#!/usr/bin/python3
"""Clicks fall by 0.4 in log odds at 14:24 of the last day, and stay there. The model was published at
that day's mean, and predicted 1.25 of the next day's clicks. The same fall must not set the level
if it has lasted two hours, since late clicks look like that.

Kind: wrong answer.
--control: the fall comes at the last day's start.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration

FALL = 3 * 24 + (0 if CONTROL else 14.4)

ratios = {}
for model in "lr", "deep":
    series = TimedSeries(model, model, 60_000, lambda hours: -0.4 * (hours >= FALL))
    for day in range(4):
        series.train(24 * day, 24 * day + 24)
    ratios[model] = series.calibration(4 * 24, 5 * 24, 24)
dip = TimedSeries("dip", "lr", 60_000, lambda hours: -0.4 * (abs(hours - 95) < 1))
dip.train(0, 4 * 24)
ratios["two hours"] = dip.calibration(4 * 24, 5 * 24, 24)
end(*judge_calibration(ratios, 0.06))
