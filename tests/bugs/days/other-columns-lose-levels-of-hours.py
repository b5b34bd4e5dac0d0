#!/usr/bin/python3
"""Jobs of six hours do not learn the daily cycle if the hours are only numbers, or if an article's
time comes before the rows' own. `deep` learns only half of it.

After five days, each quarter of the next must score within 7% of its clicks. `deep` varies by 2% from
series to series, so it is judged by the mean of four.

Kind: wrong answer.
--control: one job a day.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import rig
from rig import as_dates, as_times

rig.allow_commands(170)
STEP = 24 if rig.CONTROL else 6


def with_article(hours):
    ages = np.random.default_rng(1).uniform(0, 10, len(hours))
    return dict(published=as_times(hours - ages), time=as_times(hours))


DEEP = [f"deep{number}" for number in range(4)]
CASES = {
    "numbers": ("lr", lambda hours: dict(date=as_dates(hours), hour=hours.astype(int) % 24)),
    "article": ("lr", with_article),
} | dict.fromkeys(DEEP, ("deep", lambda hours: dict(time=as_times(hours))))


def next_day(case):
    model, columns = CASES[case]
    series = rig.TimedSeries(case, model, 80_000, rig.daily_cycle, columns)
    for hour in range(0, 5 * 24, STEP):
        series.train(hour, hour + STEP)
    return series.calibration(5 * 24, 6 * 24, 6)


with ThreadPoolExecutor() as pool:
    ratios = dict(zip(CASES, pool.map(next_day, CASES), strict=True))
ratios["deep"] = np.mean([ratios.pop(name) for name in DEEP], axis=0)
rig.end(*rig.judge_calibration(ratios, 0.07))
