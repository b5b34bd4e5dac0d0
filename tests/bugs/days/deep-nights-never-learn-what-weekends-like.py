#!/usr/bin/python3
"""Nights of `deep` never learn what depends on the weekday, and end far worse than one job.

Some sites do better at weekends and others worse. Three weeks are trained night by night, and also
as one job. On the next Monday the series' loss is about 2% above the one job's, and it scores each site
partly as on Sunday. Its scores for a site on Monday and on Saturday differ only by a constant. Every
job exits 0. On like logs, nights of `fm` ended 0.2% above one job of `fm`, and 1.4% below those of `deep`.

Kind: wrong answer.
Cause: src/learn/models/deep/deep_batch.cc, HoldConstantFeatures, zeroes the whole gradient of a value
  that all rows have: the linear weight, which would take the level, and also the embedding. In a
  nightly series that is every weekday on every night, so the seven embeddings stay zeros for good, and
  the network never knows the day. deep.md says that the date gets no gradient, but not what that costs.
Fix: keep only the level from such a value: hold its linear weight, and give its embedding the
  gradient less the part that moves all rows alike. In an hourly series the hour is lost in the same way,
  and so is any column by which jobs are cut.
Seen: 2 of 2 runs, control 1 of 1.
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
SITE, AT_WEEKENDS = np.random.default_rng(1).normal(0, 0.5, (2, 50))
AT_WEEKENDS -= np.log(np.exp(SITE + AT_WEEKENDS).sum() / np.exp(SITE).sum())  # The level stays.


def day(number):
    """Writes a day's log. Returns its path and the true chances."""
    rng, rows = np.random.default_rng(number), 20000
    seconds, site = np.sort(rng.integers(0, 86400, rows)), rng.integers(0, 50, rows)
    margins = -2 + SITE[site] + AT_WEEKENDS[site] * (number % 7 >= 5 and not CONTROL)
    times = np.datetime_as_string(MONDAY + (number * 86400 + seconds).astype("timedelta64[s]"))
    path = f"logs/{times[0][:10]}.csv"
    write_csv(path, dict(click=clicks(rng, margins), time=times, site=named("s", site)))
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
        f"on Monday the loss is {nights:.4f} after 21 nights, and {one:.4f} after one job on the same rows: {nights / one - 1:+.1%}. The least possible is {log_loss(truth, truth):.4f}",
    )
