#!/usr/bin/python3
"""Nights have 60 columns, and 34 large and 80 small sites that all click alike. On the eighth a new
site holds 4% of the rows, and clicks seven times as often. `slices` must refuse it, but the luckiest
small site of any one night has stretched the column's range. --control has 10 columns."""

import numpy as np
from rig import CONTROL, allow_commands, end, must, named, run, said, scratch, write_csv

allow_commands(170)

ROWS = 16000
SHARES = np.r_[np.full(34, (1 - 80 * 0.0062) / 34), np.full(80, 0.0062)]


def night(number, bot=False):
    rng = np.random.default_rng([2, number])
    values = rng.integers(0, 4, (60, ROWS))
    site = np.array(named("s", rng.choice(len(SHARES), ROWS, p=SHARES)))
    rate = 0.02 + 0.02 * values[1]
    if bot:
        is_bot = rng.random(ROWS) < 0.04
        site[is_bot], rate[is_bot] = "bot", 0.34
    columns = dict(click=(rng.random(ROWS) < rate).astype(int), site=site)
    columns |= {f"c{i}": np.array(list("abcd"))[values[i]] for i in range(1, 10 if CONTROL else 60)}
    write_csv(f"{number}.csv", columns)
    return f"{number}.csv"


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for number in range(7):
        must(*train, "--data", night(number))
    bad = run(*train, "--data", night(51, bot=True))
    if bad.returncode == 0:
        end(1, "the night with the bot was published")
    end(0 if "'bot'" in bad.stderr else 2, f"exit {bad.returncode}: {said(bad)}")
