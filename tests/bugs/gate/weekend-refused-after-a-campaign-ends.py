#!/usr/bin/python3
"""A fixed bug, as its tester described it.

Twenty campaigns run from Monday. A weak one, with a tenth of the rows, ends on Friday night. On Saturday
all the others have 14% fewer clicks, as on every weekend. That is an ordinary night, and must be published.

Kind: FALSE REFUSAL. The night exits 2 with "slices: column 'campaign' lacks values that held 10% of the
rows, and its others behave differently". So does Sunday, since the series has not moved on. Each of the
two events passes alone.

Promise: "A check objects only to a difference that is both large and beyond chance"
(docs/reference/gate.md), and "Values, columns, held-out rows and machines may change" (docs/nightly.md).
docs/reference/limits.md does not list this among the sound nights that are refused.

--control: the campaign goes on through the weekend.
"""

import numpy as np
import rig

rig.allow_commands(200)
SITE = np.random.default_rng(1).normal(0, 0.4, 50)
CAMPAIGN = np.r_[-1.0, np.random.default_rng(2).normal(0, 0.3, 19)]
runs = []
for day in range(7):
    rng, rows = np.random.default_rng(day), 100_000
    shares = np.r_[0 if day >= 5 and not rig.CONTROL else 0.1, np.full(19, 0.9 / 19)]
    site, campaign = rng.integers(0, 50, rows), rng.choice(20, rows, p=shares / shares.sum())
    columns = dict(
        click=rig.clicks(rng, -2.3 + SITE[site] + CAMPAIGN[campaign] - 0.17 * (day >= 5)),
        time=rig.as_times(24 * day + np.sort(rng.uniform(0, 24, rows))),
        site=rig.named("s", site),
        campaign=rig.named("c", campaign),
    )
    rig.write_csv(f"{day}.csv", columns)
    options = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    runs.append(rig.run("train", *options, "--data", f"{day}.csv"))
if any(run.code not in (0, 2, 3) for run in runs):
    rig.give_up([run.last for run in runs])
reasons = [line.strip() for run in runs for line in run.err.splitlines() if "slices: " in line]
rig.conclude(
    any(run.code for run in runs),
    f"the week's nights exited {[run.code for run in runs]} {reasons[:1]}",
)
