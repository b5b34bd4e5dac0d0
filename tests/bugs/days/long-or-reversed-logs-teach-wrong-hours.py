#!/usr/bin/python3
"""`fm` learns wrong hours from four weeks in time order, and from a week in which one host's rows
follow another's. So does `lr` from a day whose newest rows come first.

Each three hours have over 10,000 clicks, and must score within 6% of them.

Kind: wrong answer.
--control: the rows are shuffled.
"""

import numpy as np
from rig import CONTROL, TimedSeries, allow_commands, daily_cycle, end, judge_calibration

allow_commands(170)
CASES = {
    "month": ("fm", 28, np.sort),
    "hosts": ("fm", 7, lambda hours: np.sort(hours.reshape(4, -1)).ravel()),
    "reversed": ("lr", 1, lambda hours: np.sort(hours)[::-1]),
}
ratios = {}
for case, (model, days, arrange) in CASES.items():
    series = TimedSeries(case, model, 560_000 // days, daily_cycle)
    series.train(0, 24 * days, np.asarray if CONTROL else arrange)
    ratios[case] = series.calibration(28 * 24, 35 * 24, 3).reshape(7, 8).mean(axis=0)
end(*judge_calibration(ratios, 0.06))
