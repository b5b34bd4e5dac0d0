#!/usr/bin/python3
"""A day_of_week column that weeks of history have taught is thrown away on the second single night.

--control declares it with --categorical.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, scratch, sigmoid, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)
DAYS, EFFECT = "Mon Tue Wed Thu Fri Sat Sun".split(), [0, 0, 0, 0, 0, 0.4, 0.4]


def write_day(path, number, rows=20000):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    margins = -1.5 + SITE[site] + AD[ad] + EFFECT[number % 7]
    write_csv(
        path,
        dict(
            click=clicks(rng, margins),
            site=named("s", site),
            ad=named("a", ad),
            user=named("u", rng.integers(0, 300, rows)),
            day_of_week=[DAYS[number % 7]] * rows,
        ),
    )
    return sigmoid(margins).mean()


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    train += ["--categorical", "day_of_week"] if CONTROL else []
    for number in range(28):
        write_day(f"history/{number}.csv", number)
    must(*train, "--data", "history")
    rate = write_day("saturday.csv", 5)
    first = predict("m", "saturday.csv").mean() / rate
    for number in range(28, 33):
        write_day(f"logs/{number}.csv", number)
        must(
            *train,
            "--data",
            f"logs/{number}.csv",
            *(["--accept", "volume"] if number == 28 else []),
        )
    last = predict("m", "saturday.csv").mean() / rate
    end(
        1 if last < 0.87 else 0,
        f"calibration on Saturday: {first:.2f} from the history's model, and "
        f"{last:.2f} after the nights from Monday to Friday",
    )
