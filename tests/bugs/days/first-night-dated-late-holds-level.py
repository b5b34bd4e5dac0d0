#!/usr/bin/python3
"""The first night's times are a year late, but still in the past. Every night lies in a folder that
is named for its true date. From the fifth night on, clicks are 0.4 higher in log odds, and four more
nights did not teach the model that rise. The night must be refused, with an option that mends it.

Kind: wrong answer.
--control: the first night has its true times.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration, must, run


def columns(hours):
    is_misdated = (hours < 24) & (not CONTROL)
    return dict(time=as_times(hours + 364 * 24 * is_misdated))


series = TimedSeries("m", "lr", 20_000, lambda hours: 0.4 * (hours >= 4 * 24), columns)
command = series.prepare(0, 24)
if (first := run(*command)).code != 0:
    if first.code != 2 or "--day 2024-09-09" not in first.err or CONTROL:
        end(True, first.err)
    must(*command, "--day", "2024-09-09")
for day in range(1, 8):
    series.train(24 * day, 24 * day + 24)
end(*judge_calibration({"the ninth day": series.calibration(8 * 24, 9 * 24, 24)}, 0.12))
