#!/usr/bin/python3
"""An unrelated column, or the way that days are cut into jobs, changes no weekday's level.

Four weeks, with higher weekends and one holiday, are cut into jobs of one to four days at random. Each
series names its days in another way, beside columns that only look like days. Its last model must
score each day of the next week at that day's own level.

Kind: wrong answer.
--control: one job a day, and no unrelated column.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

DAYS, ROWS, HOLIDAY, MOST_ERROR = 28, 20_000, 18, 0.1
MONDAY = np.datetime64("2026-09-14")
NAMES = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]
SITE = np.random.default_rng(1).normal(0, 0.5, 50)
# The model, the unrelated columns, and those that tell the day.
SERIES = [
    ("lr", ["month", "start"], ["time", "name", "weekend"]),
    ("fm", ["month"], ["name", "weekend"]),
    ("deep", ["start", "month"], ["date"]),
]
allow_commands(170)


def day(number, folder, names):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, date, is_weekend = np.random.default_rng(number), MONDAY + number, number % 7 >= 5
    seconds, site = np.sort(rng.integers(0, 86400, ROWS)), rng.integers(0, 50, ROWS)
    margins = -1.2 + SITE[site] + 0.3 * is_weekend - 0.4 * (number == HOLIDAY)
    columns = dict(
        click=clicks(rng, margins),
        site=named("s", site),
        time=(date + seconds.astype("timedelta64[s]")).astype(str),
        date=[str(date)] * ROWS,
        name=[NAMES[number % 7]] * ROWS,
        weekend=[is_weekend] * ROWS,
        month=[str(date)[:8] + "01"] * ROWS,
        start=rng.choice(["2026-08-03", "2026-08-27"], ROWS),
    )
    path = f"{folder}/{date}.csv"
    write_csv(path, {name: columns[name] for name in ["click", "site", *names]})
    return path, sigmoid(margins).sum()


def next_week(seed):
    """Predicted over true clicks for each day, relative to the week's."""
    model, unrelated, telling = SERIES[seed % len(SERIES)]
    names, out = telling if CONTROL else unrelated + telling, f"m{seed}"
    options = ["--format", "csv", "--label", "click", "--model", model, "--accept", "click-rate"]
    rng, first = np.random.default_rng(seed), 0
    while first < DAYS:
        last = min(first + (1 if CONTROL else int(rng.choice([1, 1, 2, 3, 4]))), DAYS)
        paths = [day(number, f"logs{seed}", names)[0] for number in range(first, last)]
        must("train", *options, "--accept", "volume", "--init", out, "--out", out, "--data", *paths)
        first = last
    week = [day(number, f"logs{seed}", names) for number in range(DAYS, DAYS + 7)]
    ratios = np.array([predict(out, path).sum() / expected for path, expected in week])
    return ratios / ratios.mean()


with ThreadPoolExecutor(len(SERIES)) as pool:
    weeks = list(pool.map(next_week, range(len(SERIES))))
end(
    np.abs(np.array(weeks) - 1).max() > MOST_ERROR,
    "predicted over true clicks, Monday to Sunday: " + "; ".join(str(w.round(2)) for w in weeks),
)
