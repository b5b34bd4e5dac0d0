#!/usr/bin/python3
"""On counts of plays, a few of which are huge, `mf` predicted worse than biases alone.

Its default epochs and penalty suited ratings with less noise, so it learnt the counts by heart.

Kind: wrong answer
--control: one epoch.
"""

import numpy as np
import rig

rig.begin(115)
rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(0, 0.5, (3000, 4)), rng.normal(0, 0.5, (300, 4))


def write(name, rows):
    user, item = rng.integers(0, len(USERS), rows), rng.integers(0, len(ITEMS), rows)
    tastes = USERS[user, 0] + ITEMS[item, 0] + (USERS[user, 1:] * ITEMS[item, 1:]).sum(1)
    rating = np.ceil(np.exp(1 + tastes + rng.normal(0, 1.2, rows)))
    rig.write_csv(name, dict(user=user, item=item, rating=rating))
    return user, item, rating


def shrunk_means(ids, values):
    return np.bincount(ids, values) / (np.bincount(ids) + 20)


(asked_user, asked_item, truth), (user, item, rating) = (
    write("test", 50_000),
    write("night", 40_000),
)
rig.must(
    "train", "--format", "ratings", "--data", "night", "--out", "m", *["--epochs", 1] * rig.CONTROL
)
of_item = rating.mean() + shrunk_means(item, rating - rating.mean())
of_user = shrunk_means(user, rating - of_item[item])
mf, biases = (
    np.sqrt(np.mean((predicted - truth) ** 2))
    for predicted in (rig.predict("m", "test"), of_item[asked_item] + of_user[asked_user])
)
rig.conclude(mf > 1.01 * biases, f"its RMSE is {mf:.3f}, and that of biases alone is {biases:.3f}")
