#!/usr/bin/python3
"""A fixed bug, as its tester described it.

Four nights of clicks, conversions and order values, with about 700 orders of 60 each night. The fourth
night also has five orders of about 1,700, all after 18:00. They raise that night's mean by a fifth. The
next day's orders must be valued within 25% of their usual worth.

Kind: WRONG ANSWER. The job exits 0, and every order is valued far above even that night's own mean, until
the next job. The same five orders do little harm when they are spread over the day. The trigger is rare:
on unplanned log-normal revenue it came on one night in about 150, whose model predicted 1.75 times the
true revenue, and 1.44 times that of its own rows.

Promise: the level follows a change within a day only if that is "beyond chance"
(docs/reference/levels.md), and "one absurd amount cannot ruin a night" (docs/several-outputs.md).

--control: the five large orders are spread over the whole day.
"""

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
options = ["--model", "deep", "--format", "csv", "--init", "model", "--out", "model"]
options += ad_logs.labels("click", "order:given=click", "value:given=order:loss=gamma")
for day in range(4):
    log = ad_logs.Log(day, 30_000, clicks=-1.5, orders=-2.0)
    values = log.values(0.8)
    if day == 3:
        for hour in (2, 7, 12, 17, 22) if rig.CONTROL else (18, 19, 21, 22, 23):
            values[np.flatnonzero((log.hour == hour) & (log.order == 1))[0]] = 1500 + 11 * hour
    value = np.where(log.order, values.round(2).astype(str), "")
    name = log.write(f"{day}.csv", click=log.click, order=log.order, value=value)
    rig.must("train", *options, "--data", name)

later = ad_logs.Log(4, 20_000)
ratio = ad_logs.predictions("model", later.write("later.csv"), 3)[:, 2].mean() / 60
rig.conclude(
    abs(ratio - 1) > 0.25,
    f"the last night's mean order is {values[log.order == 1].mean() / 60:.2f} times the usual one, "
    f"and its model values the next day's orders at {ratio:.2f} times their worth",
)
