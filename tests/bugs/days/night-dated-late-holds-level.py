#!/usr/bin/python3
"""The fourth night's times are a year late, but still in the past. From the fifth night on, clicks
are 0.4 higher in log odds. Four more nights did not teach the model that rise. No path has a date,
so the gate cannot see the fault.

Kind: wrong answer.
--control: the fourth night has its true times.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration


def columns(hours):
    is_misdated = (hours // 24 == 3) & (not CONTROL)
    return dict(time=as_times(hours + 364 * 24 * is_misdated))


series = TimedSeries("m", "lr", 20_000, lambda hours: 0.4 * (hours >= 4 * 24), columns)
for day in range(8):
    series.train(24 * day, 24 * day + 24, path=f"logs/night-{day}.csv")
end(*judge_calibration({"the ninth day": series.calibration(8 * 24, 9 * 24, 24)}, 0.12))
