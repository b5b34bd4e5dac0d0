#!/usr/bin/python3
"""Only paths have dates. Two late nights in a row leave the level alone, but neither an export that
is named after a later day, nor a date that stands still, may hold it.

Kind: wrong answer.
--control: the late nights are left out.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration, must

ratios = {}
CASES = {
    "late": [(2, "03"), (3, "04"), *([] if CONTROL else [(0, "01"), (1, "02")])],
    "export": [(0, "28"), (1, "02"), (2, "03")],
    "still": [(0, "10"), (1, "11"), (2, "01"), (3, "01")],
}
for name, nights in CASES.items():
    series = TimedSeries(name, "lr", 20_000, lambda hours: 0.3 * (hours >= 48), lambda hours: {})
    for day, date in nights:
        path = f"logs/{name}/2024-01-{date}/part-{day}.csv"
        series.write(path, 24 * day, 24 * day + 24, 20_000)
        words = "train --format csv --label click --accept click-rate,volume".split()
        must(*words, "--init", name, "--out", name, "--data", path)
    ratios[name] = series.calibration(96, 120, 24)
end(*judge_calibration(ratios, 0.08))
