#!/usr/bin/python3
"""A fixed bug, as its tester described it.

Nights of `deep` never learn what depends on a flag that is the same all night, such as a sale.

WRONG ANSWER.
--control: gives each site the same effect on all days.
"""

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    log_loss,
    must,
    named,
    predict,
    scratch,
    sigmoid,
    write_csv,
)

allow_commands(170)

MONDAY = np.datetime64("2026-09-07T00:00:00")
SITE, IN_SALES = np.random.default_rng(1).normal(0, 0.5, (2, 50))
IN_SALES -= np.log(np.exp(SITE + IN_SALES).sum() / np.exp(SITE).sum())  # The level stays.


def day(number):
    """Writes a day's log. Returns its path and the true chances."""
    rng, rows = np.random.default_rng(number), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -2 + SITE[site] + IN_SALES[site] * (number % 3 == 2 and not CONTROL)
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    path = f"logs/{times[0][:10]}.csv"
    write_csv(
        path, dict(click=clicks(rng, margins), sale=[number % 3 == 2] * rows, site=named("s", site))
    )
    return path, sigmoid(margins)


with scratch():
    train = ["train", "--model", "deep", "--format", "csv", "--label", "click"]
    paths = [day(number)[0] for number in range(21)]
    must(*train, "--out", "one", "--data", *paths)
    for path in paths:
        must(*train, "--init", "m", "--out", "m", "--accept", "slices,no-signal", "--data", path)
    path, truth = day(21)
    nights, one = (log_loss(truth, predict(model, path)) for model in ("m", "one"))
    end(
        nights > 1.008 * one,
        f"after a sale the loss is {nights:.4f} after 21 nights, and {one:.4f} after one job on the same rows: {nights / one - 1:+.1%}. The least possible is {log_loss(truth, truth):.4f}",
    )
