#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A night of a million rows keeps its 4,900 clicks and one unclicked row in 1,000, with --weight. `lr`
trains six or seven epochs with --l2 3, as the manual advises for several epochs, and with --eval. The job exits 0 and
publishes a model that predicts 0.68 or 0.38 of the held-out clicks. One epoch is within a few percent.

It breaks the promise of docs/reference/input.md that a click model is calibrated to its whole night, usually within 3%.

--control: one epoch.
"""

import numpy as np
import rig

SITES = np.random.default_rng(0).normal(0, 1.2, 10)
rng = np.random.default_rng(1)


def write_night(name, rows):
    site = rng.integers(0, 10, rows)
    click = rig.clicks(rng, np.log(0.003) + SITES[site])
    kept = (click == 1) | (rng.random(rows) < 1 / 1000)
    site, click = site[kept], click[kept]
    ids = {
        f"c{n}": rig.named("x", (rng.random(len(site)) ** 2 * 300).astype(int)) for n in range(6)
    }
    weights = np.where(click, 1, 1000)
    rig.write_csv(name, dict(click=click, n=weights, site=rig.named("s", site), **ids))
    return click, weights


write_night("night.csv", 1_000_000)
click, weights = write_night("new.csv", 5_000_000)
words = "train --data night.csv --eval new.csv --format csv --label click --weight n --l2 3 --workers 1".split()
ratios = {}
for epochs in [1] if rig.CONTROL else [6, 7]:
    result = rig.run(*words, "--epochs", epochs, "--out", f"m{epochs}")
    if result.code == 0:
        ratios[epochs] = round(
            rig.predict(f"m{epochs}", "new.csv") @ weights / (click @ weights), 2
        )
    elif result.code not in (2, 3):
        rig.give_up(rig.said(result))
rig.end(
    any(not 0.8 < ratio < 1.25 for ratio in ratios.values()),
    f"by their epochs, the published models predict these shares of the held-out clicks: {ratios}",
)
