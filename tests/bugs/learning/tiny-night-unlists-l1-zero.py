#!/usr/bin/python3
"""Under --l1, a job of under 200 rows takes a known site's weight to 0, and the site then scores as new.

One site has most of the traffic and few clicks. No other site's score may halve for 150 more rows.

Kind: wrong answer
--control: the small jobs have 250 rows.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
rig.write_csv("sites.csv", dict(site=rig.named("s", np.arange(1, 100))))


def train(name, rows):
    site = np.where(rng.random(rows) < 0.75, 0, rng.integers(1, 100, rows))
    click = rig.clicks(rng, np.where(site == 0, -3.5, -1))
    rig.write_csv(name, dict(click=click, site=rig.named("s", site)))
    words = ["--data", name, "--format", "csv", "--label", "click", "--l1", 1]
    rig.must("train", *words, "--init", "m", "--out", "m", "--accept", "volume")
    return rig.predict("m", "sites.csv")


first = train("night.csv", 16_000)
ratios = np.min([train(f"{n}.csv", 250 if rig.CONTROL else 150) for n in range(3)], 0) / first
rig.end(
    ratios.min() < 0.5,
    f"{sum(ratios < 0.5)} of 99 sites halved; the lowest kept {ratios.min():.2f}",
)
