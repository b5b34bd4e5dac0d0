#!/usr/bin/python3
"""A tenth of the libsvm rows have one index 48 times, so in `fm` it pairs with itself 1,128 times. The model
must be published, with a loss within 2% of the planted one. --control has each index once."""

from pathlib import Path

import numpy as np
from rig import CONTROL, allow_commands, end, train

allow_commands(150)

random = np.random.default_rng(1)
effects = random.normal(0, 0.7, 30)
for name in "night", "test":
    site, item = random.integers(0, 30, (2, 30000))
    margins = effects[site] + effects[item] - 3
    clicks = (random.random(len(site)) < 1 / (1 + np.exp(-margins))).astype(int)
    runs = np.where(random.random(len(site)) < 0.1, 1 if CONTROL else 48, 1)
    rows = zip(clicks, site, item, runs.tolist(), strict=True)
    Path(name).write_text("".join(f"{a} {b}:1" + f" {30 + c}:1" * n + "\n" for a, b, c, n in rows))
planted = np.mean(np.logaddexp(0, margins) - clicks * margins)
options = ["--format", "libsvm", "--model", "fm", "--out", "m", "--repeats", "once"]
code, report, last = train("--data", "night", "--eval", "test", *options)
if code != 0:
    end(1 if report.get("refusals") else 2, f"exit {code}: {report.get('refusals') or last}")
loss = report["eval"]["logloss"]
end(int(loss > 1.02 * planted), f"the loss is {loss}, and the planted one {planted:.4f}")
