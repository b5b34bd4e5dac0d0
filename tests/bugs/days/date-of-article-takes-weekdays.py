#!/usr/bin/python3
"""A second date that moves on with the days takes the weekdays' levels from the rows' own time.

A news site logs `published`, the article's date, beside `time`. Articles are from today or from
yesterday, and their age changes nothing. Weekends are 0.3 higher in log odds. After three weeks of
nights, Saturday's rows score 1.22 of their clicks with a new article and 0.77 with yesterday's.

Kind: wrong answer.
--control: the logs lack `published`.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

allow_commands(170)

MONDAY = np.datetime64("2026-09-07")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number, folder="logs"):
    """Writes a day's log. Returns its path, and each row's true chance and its article's age."""
    rng, rows = np.random.default_rng([number, len(folder)]), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    age = (rng.random(rows) < 0.45).astype(int)
    margins = -1.8 + SITE[site] + 0.3 * (number % 7 >= 5)
    dates = dict(time=np.datetime_as_string(MONDAY + number + seconds.astype("m8[s]")))
    if not CONTROL:
        dates["published"] = np.datetime_as_string(MONDAY + number - age)
    path = f"{folder}/{MONDAY + number}.csv"
    write_csv(path, dict(click=clicks(rng, margins), **dates, site=named("s", site)))
    return path, sigmoid(margins), age


for number in range(22):
    must(*"train --format csv --label click --init m --out m --data".split(), day(number)[0])
path, chances, age = day(26, "scored")
scores = predict("m", path)
new, old = (scores[age == days].sum() / chances[age == days].sum() for days in (0, 1))
end(
    max(abs(new - 1), abs(old - 1)) > 0.1,
    f"Saturday scores {new:.2f} of its clicks on today's articles, and {old:.2f} on yesterday's",
)
