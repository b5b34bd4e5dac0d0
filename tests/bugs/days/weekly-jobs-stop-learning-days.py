#!/usr/bin/python3
"""Jobs of a week or more stop learning how days differ after a series' first.

In one series, a column names the days of a sale, which are 0.6 higher in log odds. In another, the
first week's Wednesday is a holiday that is as high, and four usual weeks follow in one job.

Kind: wrong answer.
--control: no sale and no holiday.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from rig import CONTROL, TimedSeries, allow_commands, as_times, end, judge_calibration

allow_commands(170)
WEEK = 7 * 24
RISE = 0 if CONTROL else 0.6


def is_sale(hours):
    return np.isin(hours // 24, [9, 11, 15, 19, 24, 27, 28, 29])


def sale():
    def columns(hours):
        return dict(time=as_times(hours), event=np.where(is_sale(hours), "sale", "usual"))

    series = TimedSeries("sale", "lr", 15_000, lambda hours: RISE * is_sale(hours), columns)
    for week in range(4):
        series.train(week * WEEK, (week + 1) * WEEK)
    return series.calibration(4 * WEEK, 4 * WEEK + 48, 48)


def holiday():
    series = TimedSeries("holiday", "lr", 7_000, lambda hours: RISE * (hours // 24 == 2))
    series.train(0, WEEK)
    series.train(WEEK, 5 * WEEK)
    return series.calibration(5 * WEEK, 6 * WEEK, 24)[2]


with ThreadPoolExecutor() as pool:
    of_sale, of_holiday = pool.submit(sale), pool.submit(holiday)
missed, saw_sale = judge_calibration({"the next sale": of_sale.result()}, 0.17)
# The mean of the five Wednesdays is 10% high.
kept, saw_holiday = judge_calibration({"the sixth Wednesday": of_holiday.result()}, 0.3)
end(missed or kept, f"{saw_sale}; {saw_holiday}")
