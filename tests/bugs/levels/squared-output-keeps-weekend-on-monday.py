#!/usr/bin/python3
"""A fixed bug, as its tester described it.

Seven nights from a Monday to a Sunday. After a click, a score under `loss=squared` has a deviation of 1,
and is higher by 0.4 at weekends. The click rate is higher at weekends too. Sunday's model must give Monday
its usual mean score within 0.1, as it gives Monday its usual click rate.

Kind: WRONG ANSWER. Every job exits 0, and over a third of the weekend's rise stays in all of Monday's rows.

Promise: the weekend is learnt "from its first time" (docs/reference/levels.md), and "Each output also gets
its own level, so weekends may have more clicks and fewer conversions" (docs/several-outputs.md).

--control: the same score plus 4, which is then above 0, is learnt under `loss=poisson`.
"""

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
loss = "poisson" if rig.CONTROL else "squared"
usual = 4 if rig.CONTROL else 0
options = ["--model", "deep", "--format", "csv", "--init", "model", "--out", "model"]
options += ad_logs.labels("click", f"score:given=click:loss={loss}")
for day in range(7):
    is_weekend = day >= 5
    log = ad_logs.Log(day, 100_000, clicks=-1.5 + 0.2 * is_weekend)
    score = usual + np.clip(log.rng.normal(0.4 * is_weekend, 1, len(log.click)), -4, 5)
    score = np.where(log.click, score.round(3).astype(str), "")
    rig.must("train", *options, "--data", log.write(f"{day}.csv", click=log.click, score=score))

monday = ad_logs.Log(7, 20_000, clicks=-1.5)
click, score = ad_logs.predictions("model", monday.write("monday.csv"), 2).mean(0)
rig.conclude(
    abs(score - usual) > 0.1,
    f"under {loss}, Monday's mean score is off by {score - usual:+.2f}, where the weekend's rise is 0.40; "
    f"its clicks are scored at {click / monday.click_chance.mean():.2f}",
)
