#!/usr/bin/python3
"""Times such as 09/12/2024 18:30 give no weekday, even once later nights have shown the month.

The series begins on 12 September, and then trains a week. Weekends are 0.4 higher in log odds. The
first night must still be known as trained afterwards.

Kind: wrong answer.
--control: the series begins with that week.
"""

import shutil

import rig


def columns(hours):
    return dict(time=[f"{t[5:7]}/{t[8:10]}/{t[:4]} {t[11:]}" for t in rig.as_times(hours).tolist()])


series = rig.TimedSeries("m", "lr", 25_000, lambda hours: 0.4 * (hours // 24 % 7 >= 5), columns)
if not rig.CONTROL:
    series.train(3 * 24, 4 * 24)
series.train(4 * 24, 11 * 24)
if not rig.CONTROL:
    shutil.copy("logs/m/2024-09-12/0.csv", "again.csv")
    before = rig.versions("m")
    options = "--format csv --label click --accept click-rate,volume --init m --out m".split()
    rig.run("train", *options, "--data", "again.csv")
    if rig.versions("m") != before:
        rig.end(1, "the first night was trained again")
rig.end(*rig.judge_calibration({"days": series.calibration(14 * 24, 21 * 24, 24)}, 0.11))
