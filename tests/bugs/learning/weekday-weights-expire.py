#!/usr/bin/python3
"""Weekday weights that every week's rows use are dropped by the 31st night.

Four weeks of history teach the model that weekends click more. Then 33 single nights follow, with
default expiry. --control gives --expire-after 255.
"""

import datetime

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, scratch, write_csv

allow_commands(170)

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 200)
WEEKDAY = [0, 0, 0, 0, 0, 0.25, 0.25]
MONDAY = datetime.date(2026, 10, 5)


def write_day(number, rows, folder):
    day = MONDAY + datetime.timedelta(number)
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    hours = np.sort(rng.integers(0, 24, rows))
    labels = clicks(rng, -1.5 + SITE[site] + AD[ad] + WEEKDAY[day.weekday()])
    path = f"{folder}/{day}.csv"
    write_csv(
        path,
        dict(
            click=labels,
            ts=[f"{day} {hour:02}:10:00" for hour in hours],
            site=named("s", site),
            ad=named("a", ad),
        ),
    )
    return path


def weekend_effect():
    chances = predict("m", "week.csv")
    odds = np.log(chances / (1 - chances))
    return odds[5:].mean() - odds[:5].mean()


with scratch():
    write_csv(
        "week.csv",
        dict(
            ts=[f"2027-01-{day:02} 12:00:00" for day in range(4, 11)],
            site=["s1"] * 7,
            ad=["a1"] * 7,
        ),
    )
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    train += ["--expire-after", 255] if CONTROL else []
    for number in range(28):
        write_day(number, 20000, "history")
    must(*train, "--data", "history")
    first = weekend_effect()
    if first < 0.15:
        end(2, f"could not judge: the history taught a weekend effect of only {first:.3f}")
    for night in range(1, 34):
        must(
            *train,
            "--data",
            write_day(27 + night, 10000, "logs"),
            *(["--accept", "volume"] if night == 1 else []),
        )
        effect = weekend_effect()
        if effect < first / 2:
            end(
                1,
                f"night {night} exited 0, and the weekend's log odds fell from {first:.3f} to "
                f"{effect:.3f} (truth 0.25), though every week's rows used those weights",
            )
    end(0, f"after 33 nights the weekend's log odds are {effect:.3f}; at first {first:.3f}")
