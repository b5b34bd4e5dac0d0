#!/usr/bin/python3
"""Nights have 110 columns, and 20 sites of equal size. On the third a new site holds 7% of the rows, and clicks five
times as often as any other ever has. `slices` must refuse it. --control has 10 columns."""

import numpy as np
from rig import CONTROL, allow_commands, end, train, write_rows

allow_commands(150)

count, width = 30000, 10 if CONTROL else 110
for night in range(3):
    random = np.random.default_rng(night)
    values = random.integers(0, 4, (count, width))
    values[:, 0] = random.integers(0, 20, count)
    rate = 0.03 + 0.02 * values[:, 1]
    values = np.char.add("v", values.astype("U3"))
    if night == 2:
        is_bot = random.random(count) < 0.07
        values[is_bot, 0] = "bot"
        rate[is_bot] = 0.32
    click = (random.random(count) < rate).astype(int)
    rows = ([label, *row] for label, row in zip(click, values.tolist(), strict=True))
    write_rows(f"{night}.csv", ["click", "site", *(f"c{i}" for i in range(1, width))], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    code, report, last = train("--data", f"{night}.csv", *options)
    if code != 0:
        is_caught = night == 2 and report.get("refusals")
        end(0 if is_caught else 2, f"exit {code}: {report.get('refusals') or last}")
end(1, "the night with the bot was published")
