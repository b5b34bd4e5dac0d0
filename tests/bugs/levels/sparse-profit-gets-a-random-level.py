#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`deep` learns the profit of an impression under `loss=squared`: 0 without an order, the order's value
with one, and a negative number for a refund. Each of four first nights has a million rows and about
400 orders. On the night's own rows, the mean prediction must be within 15% of the mean label.

Kind: WRONG ANSWER. Every job exits 0, and the mean prediction is between about 0.4 and 2.4 times the
mean profit of the very rows that were trained. The error is a constant that is added to every row,
so up to a third of the rows are said to lose money. It is drawn anew each night, and it does not
shrink with more rows, since the range of an amount grows with the night.

Promise: "Every prediction is a mean, on the label's own scale", `squared` is for "numbers that may be
negative, such as a profit", and "Each output also gets its own level" (docs/several-outputs.md).

Cause: an amount is a rate within its range, and under `squared` the range reaches 10 to 100 times the
largest usual order to both sides (ChooseScale in src/data/input/plan/label_scales.cc). The level is
found from a histogram of margins with bins of 1/128 (ScoreNight and BiasShift in
src/learn/calibration/level.cc). Here one bin is about 15 units of money, and the mean is 0.02.
DitherAmounts in output_levels.cc removes the bias of that rounding but not its noise, which over the
level sample's rows is about as large as the mean itself. MeasureCells and PublishColumn carry that
noise into the published bias. The table's other constants, such as the 1e-4 below which a day level
is dropped, are also in log odds, and are as coarse.

Cure to try: sum an amount's predictions exactly in the level sample, and shift by the difference of
the means. Scale the table's constants by GainOf(output).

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
