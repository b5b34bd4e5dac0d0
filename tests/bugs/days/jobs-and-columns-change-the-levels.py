#!/usr/bin/python3
"""Neither an unrelated column nor the way that days come in jobs changes any level.

Weekends are higher, and so are all days from the fourth week on. A few rows come a day late, and
several columns look like the day. The third and fourth weeks have a holiday, and come in jobs of one
to three days, one of which is trained last. The model must then score each day of the next week at
that day's own level, for new articles and for old ones.

Kind: wrong answer.
--control: one job a day in order, and only the time tells the day.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

ROWS, HOLIDAY, RISE = 20_000, 18, 22
MONDAY = np.datetime64("2024-09-09")
NAMES = np.array(["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"])
SITE = np.random.default_rng(1).normal(0, 0.5, 50)
JOBS = [[number] for number in range(28 if CONTROL else 15)]
if not CONTROL:
    JOBS += [[17, 18, 19], [20, 21], [22], [23, 24, 25], [26], [27], [15, 16]]
allow_commands(170)


def day(number, folder, late=0.03):
    """Writes a day's log. Returns its path, and each row's true chance and its article's age."""
    rng = np.random.default_rng(number)
    seconds, site = np.sort(rng.integers(0, 86400, ROWS)), rng.integers(0, 50, ROWS)
    days, age = number - (rng.random(ROWS) < late), rng.integers(0, 2, ROWS)
    margins = -1.2 + SITE[site] + 0.3 * (days % 7 >= 5)
    margins += 0.3 * (days >= RISE) - 0.4 * (days == HOLIDAY)
    times = (MONDAY + days + seconds.astype("m8[s]")).astype(str)
    columns = dict(click=clicks(rng, margins), site=named("s", site), time=times)
    others = dict(
        month=[str(MONDAY + number)[:8] + "01"] * ROWS,
        start=rng.choice(["2024-08-05", "2024-08-29"], ROWS),
        published=(MONDAY + days - age).astype(str),
        name=NAMES[days % 7],
        weekend=days % 7 >= 5,
    )
    path = f"{folder}/{MONDAY + number}.csv"
    write_csv(path, columns if CONTROL else others | columns)
    return path, sigmoid(margins), age


def next_week(model):
    """Predicted over true clicks, for each day and each age."""
    options = ["--format", "csv", "--label", "click", "--accept", "click-rate,volume"]
    for job in JOBS:
        paths = [day(number, f"logs-{model}")[0] for number in job]
        must("train", *options, "--model", model, "--init", model, "--out", model, "--data", *paths)
    week = (day(number, f"logs-{model}", late=0) for number in range(28, 35))
    return [
        np.bincount(age, predict(model, path)) / np.bincount(age, chances)
        for path, chances, age in week
    ]


with ThreadPoolExecutor() as pool:
    weeks = np.array(list(pool.map(next_week, ["lr", "deep"])))
end(
    abs(weeks - 1).max() > 0.12,
    "lr, then deep, score " + ", then ".join(f"{w.min():.2f} to {w.max():.2f}" for w in weeks),
)
