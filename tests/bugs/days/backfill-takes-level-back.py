#!/usr/bin/python3
"""A night that is trained late takes the whole model back to that day's level.

The third night's logs come a week late, and are trained after the ninth. From the fifth day on,
clicks have been 0.3 higher in log odds. Every job exits 0, and the published model then predicts
0.79 of tomorrow's clicks. The rows' times and the file's name both say that the night is old.

Kind: wrong answer.
--control: the nights are trained in order.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

allow_commands(170)

MONDAY = np.datetime64("2024-09-02")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng(number), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + 0.3 * (number >= 4)
    times = np.datetime_as_string(MONDAY + number + seconds.astype("m8[s]"))
    path = f"logs/{MONDAY + number}.csv"
    write_csv(path, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
    return path, sigmoid(margins).sum()


for number in range(9) if CONTROL else (0, 1, *range(3, 9), 2):
    must(*"train --format csv --label click --init m --out m --data".split(), day(number)[0])
path, expected = day(9)
ratio = predict("m", path).sum() / expected
end(abs(ratio - 1) > 0.1, f"after nine nights the model predicts {ratio:.2f} of tomorrow's clicks")
