#!/usr/bin/python3
"""With a weekday's name and a weekend flag, a job of three days adds the weekend's level twice.

The logs have `weekday` (Mon to Sun) and `weekend` (True or False). Weekends are 0.25 higher in log odds,
and after 16 nights every day scores within 4%. Two nights are missed, so Wednesday to Friday go into
one job. It exits 0, and its model predicts about 1.2 times Saturday's clicks. The next single night mends it.

Kind: wrong answer.
--control: trains the three days as three nights.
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

NAMES = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def day(number):
    """Writes a day's log. Returns its path and its expected clicks."""
    rng, rows = np.random.default_rng(number), 20000
    site, is_weekend = rng.integers(0, 50, rows), number % 7 >= 5
    margins = -1.8 + SITE[site] + 0.25 * is_weekend
    columns = dict(weekday=[NAMES[number % 7]] * rows, weekend=[is_weekend] * rows)
    write_csv(f"{number}.csv", dict(click=clicks(rng, margins), site=named("s", site), **columns))
    return f"{number}.csv", sigmoid(margins).sum()


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--data"]
    saturday, expected = day(19)
    for number in range(16):
        must(*train, day(number)[0])
    before = predict("m", saturday).sum() / expected
    if abs(before - 1) > 0.07:
        end(2, f"could not judge: Saturday scored {before:.2f} before the missed nights")
    missed = [day(number)[0] for number in (16, 17, 18)]
    for paths in [[path] for path in missed] if CONTROL else [missed]:
        must(*train, *paths)
    after = predict("m", saturday).sum() / expected
    end(
        abs(after - 1) > 0.1,
        f"Friday's model predicts {after:.2f} of Saturday's clicks. Tuesday's predicted {before:.2f}",
    )
