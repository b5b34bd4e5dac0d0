#!/usr/bin/python3
"""Nights are trained in order, but other digits in their paths read as dates that go back. They are
taken for backfills, so the model misses a rise of the click rate.

Kind: wrong answer.
--control: the same nights, named by year, month and day.
"""

from rig import CONTROL, TimedSeries, end, judge_calibration, must

CASES = {
    "year's folder": [f"2024/{day}-2024.csv" for day in ("11-03", "12-03", "01-04", "02-04")],
    "time of day": [f"0{day}-03-2024_02{at}.csv" for day, at in enumerate((12, 29, 17, 15), 1)],
    "export": [
        "2024-03-01.csv",
        "2024-03-02-sent-20240901.csv",
        "2024-03-03.csv",
        "2024-03-04.csv",
    ],
}
ratios = {}
for number, (case, paths) in enumerate(CASES.items()):
    name = f"m{number}"
    series = TimedSeries(name, "lr", 20_000, lambda hours: 0.3 * (hours >= 48), lambda hours: {})
    for day, path in enumerate(paths):
        path = f"logs/{name}/" + (f"2024-03-0{day + 1}.csv" if CONTROL else path)
        series.write(path, 24 * day, 24 * day + 24, 20_000)
        words = "train --format csv --label click --accept click-rate".split()
        must(*words, "--init", name, "--out", name, "--data", path)
    ratios[case] = series.calibration(96, 120, 24)
end(*judge_calibration(ratios, 0.08))
