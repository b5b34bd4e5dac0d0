#!/usr/bin/python3
"""A job of a whole day drops the levels that jobs of two hours have learnt for numbered hours.

The rows have no date, and one country. Each quarter of the next day must score within 12%.

Kind: wrong answer.
--control: no job of a whole day.
"""

from rig import CONTROL, TimedSeries, allow_commands, daily_cycle, end, judge_calibration

allow_commands(170)


def columns(hours):
    return dict(hour=hours.astype(int) % 24, country=["NZ"] * len(hours))


series = TimedSeries("m", "lr", 60_000, lambda hours: 2 * daily_cycle(hours), columns)
for hour in range(0, 3 * 24, 2):
    series.train(hour, hour + 2)
if not CONTROL:
    series.train(3 * 24, 4 * 24)
end(*judge_calibration({"quarters": series.calibration(4 * 24, 5 * 24, 6)}, 0.12))
