#!/usr/bin/python3
"""A column of dates, such as the day an ad was made, makes `deep` lose the daily cycle.

One night in time order has `hour` from 0 to 23, and `ad_created`, a date in the past months. Noon is
1.0 above midnight in log odds. The job exits 0 and is calibrated as a whole, but it predicts about
1.5 times the clicks around midnight and 0.75 times those around noon. With the same dates written
as words, each hour is within a few percent, and the loss is 1.5% lower. Nothing says so.

Kind: wrong answer.
--control: puts a letter before each date.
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
    scratch,
    sigmoid,
    write_csv,
)

allow_commands(170)

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 500)
AGES = rng.integers(0, 200, 500).astype("timedelta64[D]")
CREATED = np.char.add("d" * CONTROL, np.datetime_as_string(np.datetime64("2026-09-01") - AGES))


def night(path, rows):
    hour = np.sort(rng.integers(0, 24, rows))
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 500, rows)
    margins = -2.2 + SITE[site] + AD[ad] - 0.5 * np.cos(2 * np.pi * (hour + 0.5) / 24)
    columns = dict(hour=hour, site=named("s", site), ad=named("a", ad), ad_created=CREATED[ad])
    write_csv(path, dict(click=clicks(rng, margins), **columns))
    return hour, sigmoid(margins)


with scratch():
    night("night.csv", 500000)
    hour, truth = night("next.csv", 48000)
    options = ["--model", "deep", "--format", "csv", "--label", "click"]
    must("train", *options, "--data", "night.csv", "--out", "m")
    scores = predict("m", "next.csv")
    midnight, noon = (
        scores[rows].sum() / truth[rows].sum()
        for rows in (np.isin(hour, [23, 0, 1, 2]), np.isin(hour, [10, 11, 12, 13]))
    )
    end(
        abs(np.log(midnight / noon)) > 0.25,
        f"the model predicts {midnight:.2f} of the clicks around midnight, and {noon:.2f} of those around noon",
    )
