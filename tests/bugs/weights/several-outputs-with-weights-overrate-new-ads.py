#!/usr/bin/python3
"""A fixed bug, as its tester described it.

`deep` learns clicks and conversions from a log that keeps every click and one in 50 of the other rows,
with `--weight`. After three nights, new ads come, which are drawn just like the old ones. The model must
predict their clicks within 15%, as it does when the job has the label `click` alone.

Kind: WRONG ANSWER. Every job exits 0 and the known ads are calibrated, but new ads are scored at 1.7
times their clicks. With one in 10 of the other rows, it is 1.26.

Promise: "`--weight` applies to all outputs" (docs/several-outputs.md), where a weight "says how many rows
each one stands for" (docs/your-logs.md). The same impressions without sampling score new ads rightly.

--control: the job has the label `click` alone.
"""

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
WORLD = np.random.default_rng(1)
SITE, AD = WORLD.normal(0, 0.4, 50), WORLD.normal(0, 0.3, 600)


def write(name, day, rows, ads, keeps=1.0):
    rng = np.random.default_rng([day, rows])
    site, ad = rng.integers(0, 50, rows), rng.integers(*ads, rows)
    chance = rig.sigmoid(-4 + SITE[site] + AD[ad])
    click = rng.random(rows) < chance
    kept = click | (rng.random(rows) < keeps)
    site, ad, click = site[kept], ad[kept], click[kept].astype(int)
    columns = dict(
        click=click,
        order=click * (rng.random(len(click)) < 0.1),
        n=np.where(click, 1, round(1 / keeps)),
        time=rig.as_times(24 * day + np.sort(rng.uniform(0, 24, len(click)))),
        site=rig.named("s", site),
        ad=rig.named("a", ad),
        user=rig.named("u", rng.integers(0, 2000, len(click))),
    )
    rig.write_csv(name, columns)
    return chance.sum()


labels = ["click"] if rig.CONTROL else ["click", "order:given=click"]
options = ["--model", "deep", "--format", "csv", "--weight", "n", *ad_logs.labels(*labels)]
options += ["--ignore", "order"] if rig.CONTROL else []
for day in range(3):
    write(f"{day}.csv", day, 3_000_000, (0, 300), keeps=0.02)
    rig.must("train", *options, "--data", f"{day}.csv", "--init", "model", "--out", "model")
ratios = []
for ads in (0, 300), (300, 600):
    real = write("next.csv", 3, 30_000, ads)
    ratios.append(ad_logs.predictions("model", "next.csv", len(labels))[:, 0].sum() / real)
rig.conclude(
    abs(ratios[1] - 1) > 0.15,
    f"with the labels {labels}, known ads are scored at {ratios[0]:.2f} times their clicks, "
    f"and new ads at {ratios[1]:.2f}",
)
