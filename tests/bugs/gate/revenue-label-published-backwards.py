#!/usr/bin/python3
"""The label is revenue: mostly 0, else an amount. Amounts up to 1 read as click rates, and larger
ones as damage. Those are under 1% of the lines but most of the money, so the model ranks the best
sites last. The night must be refused, also where the amounts are whole cents beside 0 and 1.

Kind: wrong answer.
--control: the label is cut to 1.
"""

import numpy as np
import rig

ROWS = 400_000
rng = np.random.default_rng(0)


def train(name, rate, in_cents=False):
    site = rng.integers(0, 20, ROWS)
    is_good = site >= 10  # These convert twice as often, for five times the amount.
    converts = rng.random(ROWS) < np.where(is_good, 2 * rate, rate)
    revenue = np.round(converts * rng.lognormal(np.where(is_good, 0.7, -1), 0.4), 2)
    revenue = np.where(is_good, np.round(100 * revenue), converts) if in_cents else revenue
    revenue = np.minimum(revenue, 1) if rig.CONTROL else revenue
    rig.write_csv(name + ".csv", dict(site=rig.named("s", site), revenue=revenue))
    return rig.run(
        "train", "--format=csv", "--label=revenue", "--data", name + ".csv", "--out", name
    )


amounts, cents = train("amounts", 0.008), train("cents", 0.005, in_cents=True)
saw = f"{rig.said(amounts)}; {rig.said(cents)}"
if rig.CONTROL:
    rig.end(amounts.code != 0 or cents.code != 0, saw)
rig.end(
    "holds amounts" not in amounts.err or "lost-clicks" not in cents.err or cents.code == 0, saw
)
