#!/usr/bin/python3
"""Logs have a date but no time. In a series' first job, the weekday learns how a few late rows
differ, and keeps that.

Monday's log has 4% of rows from Sunday, which was a holiday. A week later, Sunday scores high.

Kind: wrong answer.
--control: the logs have times.
"""

import numpy as np
from rig import CONTROL, TimedSeries, as_dates, as_times, end, judge_calibration


def columns(hours):
    return dict(time=as_times(hours) if CONTROL else as_dates(hours))


def with_late_rows(hours):
    return np.sort(hours) - 24 * (np.arange(len(hours)) % 25 == 0)


series = TimedSeries("m", "lr", 60_000, lambda hours: 0.5 * (hours < 0), columns)
for first in (0, 24, 48):
    series.train(first, first + 24, with_late_rows)
end(*judge_calibration({"days": series.calibration(7 * 24, 14 * 24, 24)}, 0.07))
