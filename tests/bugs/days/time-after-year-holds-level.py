#!/usr/bin/python3
"""Nights in order are named by day, month, year, hour and minute, with one separator throughout. The
last three read as a date, so a night that was written a minute earlier passes for a backfill.

Kind: wrong answer.
--control: the names have no time.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration, must

series = TimedSeries("m", "lr", 20_000, lambda hours: 0.3 * (hours >= 48), lambda hours: {})
for day, minute in enumerate((12, 16, 13, 11)):
    path = f"logs/clicks_0{day + 1}_03_2024{'' if CONTROL else f'_02_{minute}'}.csv"
    series.write(path, 24 * day, 24 * day + 24, 20_000)
    must(
        *"train --format csv --label click --accept click-rate --init m --out m --data".split(),
        path,
    )
end(*judge_calibration({"tomorrow": series.calibration(96, 120, 24)}, 0.08))
