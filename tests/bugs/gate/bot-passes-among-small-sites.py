#!/usr/bin/python3
"""Nights have 110 columns, and 150 sites that all click alike. On the seventh a new site holds 7% of
the rows, and clicks seven times as often. `slices` must refuse it, but one small site's luck on one
night has stretched the column's range. --control has 10 columns."""

import numpy as np
from rig import CONTROL, allow_commands, end, train, write_rows

allow_commands(150)

count, width, nights = 16000, 10 if CONTROL else 110, 7
for night in range(nights):
    random = np.random.default_rng(night)
    values = np.random.default_rng([night, 1]).integers(0, 4, (width, count)).T
    values[:, 0] = random.integers(0, 150, count)
    rate = 0.02 + 0.02 * values[:, 1]
    values = np.char.add("v", values.astype("U3"))
    if night == nights - 1:
        is_bot = random.random(count) < 0.07
        values[is_bot, 0] = "bot"
        rate[is_bot] = 0.33
    click = (random.random(count) < rate).astype(int)
    rows = ([label, *row] for label, row in zip(click, values.tolist(), strict=True))
    write_rows(f"{night}.csv", ["click", "site", *(f"c{i}" for i in range(1, width))], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    code, report, last = train("--data", f"{night}.csv", *options)
    if code != 0:
        is_caught = night == nights - 1 and "'bot'" in str(report.get("refusals"))
        end(0 if is_caught else 2, f"exit {code}: {report.get('refusals') or last}")
end(1, "the night with the bot was published")
