#!/usr/bin/python3
"""A fixed bug, as its tester described it.

The guide's hourly recipe, with clicks and the revenue of an impression under `loss=poisson`. A small shop
has 4,000 impressions and about two orders in an hour, so about one hour in five has no order. The base has
four days of that. Each of the next twelve hours must be published.

Kind: FALSE REFUSAL. An hour without an order exits 3 with "one-class: the label 'revenue': all 76593 rows
have the label 0", although it has only 4,000 rows. Its clicks are not learnt, and every later run tries that
hour again and exits 3, until someone accepts it.

Promise: "A check objects only to a difference that is both large and beyond chance"
(docs/reference/gate.md), and the gate refuses labels that "have plainly not arrived"
(docs/several-outputs.md).

--control: the same orders are learnt as `order:given=click`.
"""

import os

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
label, other = (
    ("order:given=click", "revenue") if rig.CONTROL else ("revenue:loss=poisson", "order")
)
rig.write(
    "ranker.toml",
    f'data = "logs"\nformat = "csv"\nmodel = "deep"\nlabel = ["click", "{label}"]\nignore = "{other}"\n'
    'init = "live"\nout = "live"\nonly-new = true\n',
)


def deliver(day, hours):
    """Yields each hour's orders, once its file is there."""
    log = ad_logs.Log(day, 96_000, clicks=-4.1, orders=-3.7)
    revenue = log.values(0.8)
    for hour in range(hours):
        name, rows = (
            f"logs/date={log.date}/hour={hour:02}/part-0.csv",
            np.flatnonzero(log.hour == hour),
        )
        log.write(name, rows, click=log.click, order=log.order, revenue=revenue)
        os.utime(name, (1e9, 1e9))
        yield int(log.order[rows].sum())


earlier = [orders for day in range(4) for orders in deliver(day, 24)]
rig.must("train", "ranker.toml")
runs = [(orders, rig.run("train", "ranker.toml")) for orders in deliver(4, 12)]
if any(run.code not in (0, 2, 3) for _, run in runs):
    rig.give_up([run.last for _, run in runs])
reasons = [
    line.strip() for _, run in runs for line in run.err.splitlines() if "one-class: " in line
]
rig.conclude(
    any(run.code for _, run in runs),
    f"{earlier.count(0)} of the base's 96 hours had no order; hours with {[orders for orders, _ in runs]} "
    f"orders exited {[run.code for _, run in runs]} {reasons[:1]}",
)
