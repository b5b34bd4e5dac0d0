#!/usr/bin/python3
"""A fixed bug, as its tester described it.

`deep` learns the profit of an impression under `loss=squared`: 0 without an order, the order's value
with one, and a negative number for a refund. Each of four first nights has a million rows and about
400 orders. On the night's own rows, the mean prediction must be within 15% of the mean label.

Kind: WRONG ANSWER. Every job exits 0, and the mean prediction is between about 0.4 and 2.4 times the
mean profit of the very rows that were trained. The error is a constant that is added to every row,
so up to a third of the rows are said to lose money. It is drawn anew each night, and it does not
shrink with more rows, since the range of an amount grows with the night.

Promise: "Every prediction is a mean, on the label's own scale", `squared` is for "numbers that may be
negative, such as a profit", and "Each output also gets its own level" (docs/several-outputs.md).

--control: the same rows without the refunds' signs, under `loss=poisson`.
"""

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
loss = "poisson" if rig.CONTROL else "squared"
ratios = []
for seed in range(1, 5):
    log = ad_logs.Log(0, 1_000_000, seed, clicks=-4.5, orders=-3.3)
    profit = log.values(1.2)
    if not rig.CONTROL:
        profit = np.where(log.rng.random(len(profit)) < 0.05, -profit, profit) + 0.0
    log.write("night.csv", click=log.click, profit=profit)
    options = [
        "--model",
        "deep",
        "--format",
        "csv",
        *ad_logs.labels("click", f"profit:loss={loss}"),
    ]
    rig.must("train", *options, "--data", "night.csv", "--out", f"model{seed}")
    ratios.append(ad_logs.predictions(f"model{seed}", "night.csv", 2)[:, 1].mean() / profit.mean())
said = ", ".join(f"{ratio:.2f}" for ratio in ratios)
rig.conclude(
    max(abs(ratio - 1) for ratio in ratios) > 0.15,
    f"under {loss}, four nights' models predict {said} times the mean profit of their own rows",
)
