#!/usr/bin/python3
"""Ten epochs of `deep` over rows with rare ids, without --eval. The model should be refused, or beat
a constant on new rows.

--control trains one epoch.
"""

import numpy as np
from rig import CONTROL, clicks, end, log_loss, named, predict, run, said, write_csv

rng = np.random.default_rng(1)
for name in "night.csv", "next.csv":
    site, user = rng.integers(0, 20, 30000), rng.integers(0, 25000, 30000)
    labels = clicks(rng, site / 10 - 2.5)
    write_csv(name, dict(click=labels, site=named("s", site), user=named("u", user)))
options = ["--format", "csv", "--label", "click", "--model", "deep", "--layers", "32,16"]
result = run(
    "train", "--data", "night.csv", "--out", "m", *options, "--epochs", 1 if CONTROL else 10
)
if result.code != 0:
    end(0 if result.code in (2, 3) and not CONTROL else 2, said(result))
loss, constant = log_loss(labels, predict("m", "next.csv")), log_loss(labels, labels.mean())
end(loss > constant, f"published with a loss of {loss:.3f}, where a constant has {constant:.3f}")
