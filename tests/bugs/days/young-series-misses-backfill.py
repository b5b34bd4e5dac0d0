#!/usr/bin/python3
"""An old night takes the level back, unless earlier nights have followed each other day by day.

Clicks have been 0.3 higher in log odds since the fifth day. One series begins with a history of ten
days, and another with its newest night. Each then trains two nights from before the rise, exits 0,
and predicts 0.8 of tomorrow's clicks.

Kind: wrong answer.
--control: the jobs are trained oldest first.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, TimedSeries, allow_commands, as_dates, as_times, end, judge_calibration

allow_commands(170)
CASES = {
    "history": (lambda hours: dict(time=as_times(hours)), [(5, 15), (1, 2), (3, 4)]),
    "newest-first": (lambda hours: dict(date=as_dates(hours)), [(4, 5), (3, 4), (2, 3)]),
}


def tomorrow(case):
    columns, jobs = CASES[case]
    series = TimedSeries(case, "lr", 20_000, lambda hours: 0.3 * (hours >= 4 * 24), columns)
    for first, last in sorted(jobs) if CONTROL else jobs:
        series.train(24 * first, 24 * last)
    return series.calibration(15 * 24, 22 * 24, 7 * 24)


with ThreadPoolExecutor() as pool:
    end(*judge_calibration(dict(zip(CASES, pool.map(tomorrow, CASES), strict=True)), 0.08))
