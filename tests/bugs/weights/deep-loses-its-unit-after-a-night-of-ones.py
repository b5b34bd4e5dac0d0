#!/usr/bin/python3
"""After one night whose rows weighed 1, `deep` no longer divided heavy weights by their unit.

Two series train the same two nights. All rows of the first night weigh 1. Those of the second weigh
1 in one series, and 1,000 in the other. That must not change the loss on new rows.

Kind: wrong answer
--control: the rows of the first night weigh 1,000 too.
"""

import numpy as np
import rig

rig.begin(115)
rng = np.random.default_rng(0)
SITE, USER = rng.normal(0, 0.5, 30), rng.normal(0, 1, 3000)


def draw(rows):
    site, user = rng.integers(0, len(SITE), rows), rng.integers(0, len(USER), rows)
    margins = -2 + SITE[site] + USER[user]
    ids = {"site": rig.named("s", site), "user": rig.named("u", user)}
    return {"click": rig.clicks(rng, margins), **ids}, rig.sigmoid(margins)


nights = [draw(50_000)[0] for _ in range(2)]
asked, chances = draw(20_000)
rig.write_csv("asked.csv", asked)
losses = []
for model, weights in ("ones", (1, 1)), ("heavy", (1000 if rig.CONTROL else 1, 1000)):
    for number, (log, weight) in enumerate(zip(nights, weights, strict=True)):
        rig.write_csv(f"{number}.csv", log | {"w": np.full(50_000, weight)})
        words = "--format csv --label click --weight w --model deep --workers 1".split()
        rig.must("train", "--data", f"{number}.csv", *words, "--init", model, "--out", model)
    scores = rig.predict(model, "asked.csv")
    losses.append(-np.mean(chances * np.log(scores) + (1 - chances) * np.log1p(-scores)))
rig.conclude(
    losses[1] > 1.004 * losses[0],
    f"the loss is {losses[0]:.4f} with weights of 1, and {losses[1]:.4f} with heavy ones",
)
