#!/usr/bin/python3
"""A fixed bug, as its tester described it.

A series keeps every click and one in 50 of the other rows, with `--weight`. From the third night it keeps
one in 10, and the weights say so. The weighted click rate stays at 2%, so the nights must be published.

Kind: FALSE REFUSAL. Each later night exits 2 with "click-rate: in a sample, 16% of the rows are clicks,
where a night has had 2%". The first figure is without weights and the second with them, so the message
reports a rise of eight times that has not happened.

Promise: `click-rate` refuses a night whose "click rate moves by a factor of 1.3 to 1.5", and the gate
refuses "changed row weights with unchanged sampling" (docs/reference/gate.md). Here both change together.

--control: the sampling stays as it was.
"""

import numpy as np
import rig

rig.allow_commands(200)
SITE = np.random.default_rng(1).normal(0, 0.4, 50)
runs = []
for day in range(4):
    rng = np.random.default_rng(day)
    one_in = 50 if day < 2 or rig.CONTROL else 10
    site = rng.integers(0, 50, 1_000_000)
    click = rig.clicks(rng, -4 + SITE[site])
    kept = (click == 1) | (rng.random(len(site)) < 1 / one_in)
    site, click = site[kept], click[kept]
    columns = dict(click=click, n=np.where(click, 1, one_in), site=rig.named("s", site))
    rig.write_csv(
        f"{day}.csv", columns | dict(user=rig.named("u", rng.integers(0, 10**5, len(site))))
    )
    options = [
        "--format",
        "csv",
        "--label",
        "click",
        "--weight",
        "n",
        "--init",
        "model",
        "--out",
        "model",
    ]
    runs.append(rig.run("train", *options, "--data", f"{day}.csv"))
if any(run.code not in (0, 2, 3) for run in runs):
    rig.give_up([run.last for run in runs])
reasons = [line.strip() for run in runs for line in run.err.splitlines() if "click-rate: " in line]
rig.conclude(
    any(run.code for run in runs), f"the nights exited {[run.code for run in runs]} {reasons[:1]}"
)
