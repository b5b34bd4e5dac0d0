#!/usr/bin/python3
"""After missed nights are trained in one job, a holiday among them comes back every week.

A series of `lr` has trained 16 nights, and scores each weekday within 3%. Two nights are missed,
so Wednesday, Thursday and Friday go into one job. That Friday was a holiday, 0.3 lower in log odds.
Every job exits 0. Six ordinary nights later the model predicts 0.78 of the next Friday's
clicks, which is the whole holiday again. In a longer run the three next Fridays
scored 0.68, 0.68 and 0.73, and two Saturdays 1.19 and 1.16. `deep` gave 0.78, 0.85 and 0.94.

Kind: wrong answer.
--control: trains the same three days as three nights.
"""

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    must,
    named,
    predict,
    run,
    scratch,
    sigmoid,
    write_csv,
)

allow_commands(170)

MONDAY = np.datetime64("2026-09-07T00:00:00")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)
HOLIDAY = 18  # The third Friday.


def day(number, folder="logs"):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng([number, len(folder)]), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + 0.25 * (number % 7 >= 5) - 0.3 * (number == HOLIDAY)
    margins -= 0.3 * np.cos(2 * np.pi * seconds / 86400)
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    path = f"{folder}/{times[0][:10]}.csv"
    write_csv(path, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
    return path, sigmoid(margins).sum()


def calibration(number):
    path, expected = day(number, "scored")
    return predict("m", path).sum() / expected


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--data"]
    for number in range(HOLIDAY - 2):
        must(*train, day(number)[0])
    before = calibration(HOLIDAY + 7)
    if abs(before - 1) > 0.08:
        end(2, f"could not judge: an ordinary Friday scored {before:.2f} before the holiday")
    missed = [day(number)[0] for number in range(HOLIDAY - 2, HOLIDAY + 1)]
    if CONTROL or run(*train, *missed).code != 0:  # A refusal is sound, if single nights then pass.
        for path in missed:
            must(*train, path, "--accept", "click-rate")  # The holiday is real.
    for number in range(HOLIDAY + 1, HOLIDAY + 7):
        must(*train, day(number)[0])
    after = calibration(HOLIDAY + 7)
    end(
        abs(after - 1) > 0.12,
        f"a week after the holiday, Thursday's model predicts {after:.2f} of an ordinary Friday's clicks. Before it, the series predicted {before:.2f}",
    )
