#!/usr/bin/python3
"""A fixed bug, as its tester described it.

A small network runs about ten campaigns at a time, and replaces some of them in the first week. On the
twelfth day one steady campaign, with a fifth of the rows, gets a new creative, and its click rate falls
by a third for good. After four nights at the new rate, with thousands of its clicks, `lr` must predict
that campaign's clicks within 15%.

Kind: WRONG ANSWER. Every job exits 0, and the campaign is still scored a quarter too high. The same
change is followed within a night if no other campaign had been replaced.

Promise: "The last rows influence the model most" (docs/your-logs.md), and `lr` comes "close to a tuned
learner that trains on one row at a time" (docs/models-and-serving.md). docs/reference/levels.md says
that such a column's values are learnt, and not that they then stop following their rows.

--control: no campaign is replaced.
"""

import numpy as np
import rig

rig.allow_commands(200)
SITE = np.random.default_rng(1).normal(0, 0.4, 50)
CAMPAIGN = np.random.default_rng(2).normal(0, 0.2, 20)
CHANGE = 11


def write(name, day, rows):
    """Campaign 0 is the steady one. Campaigns 1 to 7 are replaced on days 1 to 7."""
    rng = np.random.default_rng([day, rows])
    site, campaign = rng.integers(0, 50, rows), rng.integers(0, 10, rows) % 9
    if not rig.CONTROL:
        campaign += 10 * ((campaign >= 1) & (campaign <= min(day, 7)))
    margins = -2.5 + SITE[site] + CAMPAIGN[campaign] - 0.45 * (campaign == 0) * (day >= CHANGE)
    columns = dict(
        click=rig.clicks(rng, margins),
        time=rig.as_times(24 * day + np.sort(rng.uniform(0, 24, rows))),
        site=rig.named("s", site),
        campaign=rig.named("c", campaign),
    )
    rig.write_csv(name, columns)
    return rig.sigmoid(margins), campaign == 0


ratios = []
for day in range(CHANGE + 4):
    write(f"{day}.csv", day, 100_000)
    options = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    rig.must("train", *options, "--data", f"{day}.csv")
    if day >= CHANGE:
        truth, own = write("next.csv", day + 1, 20_000)
        ratios.append(rig.predict("model", "next.csv")[own].sum() / truth[own].sum())
rig.conclude(
    abs(ratios[-1] - 1) > 0.15,
    "after one to four nights at its new rate, the campaign is scored at "
    f"{', '.join(f'{ratio:.2f}' for ratio in ratios)} times its clicks",
)
