#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""The first night's times are a year late, but still in the past. Every night lies in a folder that
is named for its true date. From the fifth night on, clicks are 0.4 higher in log odds, and four more
nights do not teach the model that rise.

Kind: wrong answer.
--control: the first night has its true times.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration


def columns(hours):
    is_misdated = (hours < 24) & (not CONTROL)
    return dict(time=as_times(hours + 364 * 24 * is_misdated))


series = TimedSeries("m", "lr", 20_000, lambda hours: 0.4 * (hours >= 4 * 24), columns)
for day in range(8):
    series.train(24 * day, 24 * day + 24)
end(*judge_calibration({"the ninth day": series.calibration(8 * 24, 9 * 24, 24)}, 0.12))
