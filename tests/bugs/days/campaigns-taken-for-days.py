#!/usr/bin/python3
"""A column whose first nights had one value each is taken for the day, and learns no new value.

The logs have no date. One campaign runs on the first night, another on the second, and the first
again on the third. On the fourth a new one runs beside it, with half of the rows. The model does
not tell them apart, and predicts 1.24 of the old campaign's clicks and 0.9 of the new one's.

Kind: wrong answer.
--control: the first two campaigns run side by side from the start.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, named, predict, sigmoid, write_csv

allow_commands(170)

SITE = np.random.default_rng(1).normal(0, 0.5, 50)
CAMPAIGN = np.array([0, 0.6, 0.2])


def night(number, campaigns):
    """Writes a night's log. Returns its path, and each row's true chance and campaign."""
    rng, rows = np.random.default_rng(number), 40000
    campaign, site = rng.choice(campaigns, rows), rng.integers(0, 50, rows)
    margins = -1.8 + SITE[site] + CAMPAIGN[campaign]
    columns = dict(click=clicks(rng, margins), campaign=named("c", campaign), site=named("s", site))
    write_csv(f"{number}.csv", columns)
    return f"{number}.csv", sigmoid(margins), campaign


first = [[0, 2]] * 3 if CONTROL else [[0], [2], [0]]
for number, campaigns in enumerate([*first, [0, 1]]):
    path = night(number, campaigns)[0]
    must(*"train --format csv --label click --init m --out m --data".split(), path)
path, chances, campaign = night(9, [0, 1])
scores = predict("m", path)
ratios = np.bincount(campaign, scores) / np.bincount(campaign, chances)
end(abs(ratios - 1).max() > 0.13, f"the campaigns score {ratios.round(2)} of their clicks")
