#!/usr/bin/python3
"""Short lists are filled up to 200 items with `pad7`, `pad8` and so on. The filling says nothing, so it must
not cost over 3% of loss. --control fills them with one item, which counts once."""

import numpy as np
from rig import CONTROL, allow_commands, end, train, write_rows

allow_commands(150)

effects = np.random.default_rng(0).normal(0, 0.6, 300)
losses = []
for length in 0, 200:
    for seed, name in enumerate(["night.csv", "test.csv"], 1):
        random = np.random.default_rng(seed)
        rows = []
        for count in random.geometric(0.25, 20000):
            items = random.integers(0, 300, count)
            click = int(random.random() < 1 / (1 + np.exp(2 - effects[items].sum())))
            filling = ["pad" if CONTROL else f"pad{place}" for place in range(count, length)]
            rows.append([click, "|".join([*map(str, items), *filling])])
        write_rows(name, ["click", "seen"], rows)
    options = ["--format", "csv", "--label", "click", "--list", "seen:|", "--out", f"m{length}"]
    code, report, last = train("--data", "night.csv", "--eval", "test.csv", *options)
    if code != 0:
        end(2, f"exit {code}: {last}")
    losses.append(report["eval"]["logloss"])
end(int(losses[1] > 1.03 * losses[0]), f"the loss is {losses[1]} with filling, {losses[0]} without")
