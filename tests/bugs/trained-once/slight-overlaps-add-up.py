#!/usr/bin/python3
"""Many columns go together, so each pair shares only a slight effect. A row in which all are new must score
about as the mean. --control has three columns."""

import numpy as np
from rig import CONTROL, end, run, train, write_rows

ratios = {}
for width in (3,) if CONTROL else (60, 200):
    random, count = np.random.default_rng(1), 60000
    kind = random.integers(0, 8, count)
    click = (random.random(count) < np.where(kind < 2, 0.2, 0.02)).astype(int)
    follows = random.random((count, width)) < 0.8
    values = np.where(follows, kind[:, None], random.integers(0, 8, (count, width)))
    names = [f"c{column}" for column in range(width)]
    rows = np.column_stack([click, np.array(list("abcdeghi"))[values]]).tolist()
    write_rows("rows.csv", ["click", *names], rows)
    options = ["--format", "csv", "--label", "click", "--out", f"m{width}"]
    code, _, last = train("--data", "rows.csv", *options)
    if code != 0:
        end(2, f"could not judge: {last}")
    write_rows("asked.csv", names, [["new"] * width])
    score = float(run("predict", f"m{width}", "--data", "asked.csv").stdout)
    ratios[width] = round(score / float(click.mean()), 3)
is_off = any(abs(ratio - 1) > 0.2 for ratio in ratios.values())
end(int(is_off), f"against the mean, a new row scores this, by the number of columns: {ratios}")
