#!/usr/bin/python3
"""LOSS. The logs have the columns `user.id` and `ad.id`, as pandas.json_normalize or a join in Hive
names them, and both hold whole numbers. `forget --column user.id` also erases every ad whose number
equals a forgotten user's. It exits 0 and mentions only `user.id`. Those ads then score as unseen in
every kept version, so no rollback brings their weights back.

It breaks the promise of docs/reference/forgetting.md that "other values score as before", whose only
exceptions are collisions of hashes and --share. The model here is `deep`, which has neither.

--control names the columns `user_id` and `ad_id`."""

import numpy as np
from rig import CONTROL, clicks, end, must, predict, run, versions, write, write_csv

USER, AD = ("user_id", "ad_id") if CONTROL else ("user.id", "ad.id")
ADS, ROWS = 200, 40000
effects = np.random.default_rng(0).normal(0, 1, ADS + 1)
for night in range(2):
    rng = np.random.default_rng(night + 1)
    user, ad = rng.integers(1, 2001, ROWS), rng.integers(1, ADS + 1, ROWS)
    write_csv(f"{night}.csv", {"click": clicks(rng, effects[ad] - 2), USER: user, AD: ad})
    words = ["--format=csv", "--label=click", "--model=deep", "--categorical", f"{USER},{AD}"]
    must("train", *words, "--workers", 1, "--data", f"{night}.csv", "--init", "m", "--out", "m")

# A user who stays sees each ad, and then one that no log has had.
write_csv("asked.csv", {USER: [1999] * (ADS + 1), AD: [*range(1, ADS + 1), 99999]})


def scores():
    return np.array([predict(f"m/versions/{n}.json", "asked.csv") for n in sorted(versions("m"))])


before = scores()
write("gone.txt", "".join(f"{user}\n" for user in range(10, 1000, 10)))
result = run("forget", "m", "--column", USER, "--values", "gone.txt")
after = scores()
changed = (after != before).sum(axis=1)
worst = np.argmax(abs(after - before)[-1])
end(
    changed.any(),
    f"forget exited {result.code}; of {ADS} ads, {changed.tolist()} score otherwise in the kept "
    f"versions; ad {worst + 1} went from {before[-1, worst]:.3f} to {after[-1, worst]:.3f}, and an "
    f"unseen ad has {after[-1, -1]:.3f}",
)
