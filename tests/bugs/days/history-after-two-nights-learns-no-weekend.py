#!/usr/bin/python3
"""Four weeks in one job teach no weekend if the series has had two nights before them.

Kind: wrong answer.
--control: the weeks are the series' first job.
"""

from rig import CONTROL, TimedSeries, allow_commands, end, judge_calibration

allow_commands(170)
series = TimedSeries("m", "lr", 6_000, lambda hours: 0.6 * (hours // 24 % 7 >= 5))
for day in () if CONTROL else (0, 1):
    series.train(24 * day, 24 * day + 24)
series.train(2 * 24, 30 * 24)
end(
    *judge_calibration({"workdays and weekend": series.calibration(35 * 24, 42 * 24, 5 * 24)}, 0.08)
)
