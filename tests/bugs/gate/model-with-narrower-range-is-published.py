#!/usr/bin/python3
"""A new series that could not predict large amounts replaced a model that could.

A few of a shop's orders are from trade customers, and are 1,000 times as large. The new series
begins with a night that has very few, so its range of amounts ends far below them. The gate cut the
held-out amounts to that range, and so did not see that the new model misses most of the revenue.

Kind: wrong answer
--control: the new night has as many large orders as the first, and must pass.
"""

import numpy as np
import rig

rig.begin(115)
rng = np.random.default_rng(0)
of_shop = np.exp(rng.normal(0, 0.5, 50))


def write_orders(name, count, trade_share):
    shops, is_trade = rng.integers(0, 50, count), rng.random(count) < trade_share
    values = rng.gamma(4, 5 * of_shop[shops] * np.where(is_trade, 1000, 1)).round(2)
    kinds = np.where(is_trade, "trade", "retail")
    rig.write_csv(name, {"shop": rig.named("s", shops), "kind": kinds, "value": values})


write_orders("first.csv", 100_000, 0.015)
write_orders("second.csv", 100_000, 0.015 if rig.CONTROL else 0.005)
write_orders("held-out.csv", 50_000, 0.015)
words = "--model deep --format csv --label value:loss=squared --eval held-out.csv --out m".split()
rig.must("train", *words, "--data", "first.csv")
job = rig.run("train", *words, "--data", "second.csv")
rig.conclude(
    (job.code == 0) != rig.CONTROL,
    f"the second series exited {job.code}: {rig.said(job)}",
)
