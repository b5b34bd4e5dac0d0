#!/usr/bin/python3
"""Ten nights of mf with defaults end 3 to 4% above one job's RMSE, if tastes differ in strength.

The ratings have the sizes of mf-nights-worse-than-one-job.py: 10,000 users, 2,000 items, and ten
nights of 200,000 from one unchanging model. But the 8 tastes fall from 0.4 to 0.12, where the
generator makes them equal. The first night leaves three directions small, and after ten nights two
have under half the size that one job gives them. The manual allows 2%. Every job exits 0.

--control: a second single job, with another seed, in place of the nights.
"""

import numpy as np
import rig

TRAIN = ["train", "--format", "ratings", "--eval", "test.csv"]
USERS, ITEMS = 10000, 2000
rng = np.random.default_rng(1)
tastes = rng.normal(size=(USERS, 8)) * [0.4, 0.33, 0.27, 0.22, 0.19, 0.16, 0.14, 0.12]
traits = rng.normal(size=(ITEMS, 8))
user_biases, item_biases = rng.normal(size=USERS) * 0.3, rng.normal(size=ITEMS) * 0.3


def write(name, count):
    users = (USERS * rng.random(count) ** 2).astype(int)
    items = (ITEMS * rng.random(count) ** 3).astype(int)
    ratings = 3.5 + user_biases[users] + item_biases[items] + (tastes[users] * traits[items]).sum(1)
    ratings += 0.5 * rng.normal(size=count)
    rig.write_csv(name, dict(user=users + 1, item=items + 1, rating=ratings.round(2)), header=False)
    return name


rig.allow_commands(170)
files = [write(f"night{night}.csv", 200000) for night in range(10)]
write("test.csv", 100000)
for seed in (1, 3):  # Now and then a single job is 1% worse too.
    rig.must(*TRAIN, "--data", *files, "--out", f"whole{seed}", "--seed", seed)
if rig.CONTROL:
    rig.must(*TRAIN, "--data", *files, "--out", "model", "--seed", 2)
else:
    for file in files:
        rig.must(*TRAIN, "--data", file, "--init", "model", "--out", "model")
found, *singles = (rig.report(model)["eval"]["rmse"] for model in ("model", "whole1", "whole3"))
whole = min(singles)
rig.end(
    found > 1.02 * whole,
    f"RMSE {whole:.4f} from one job; {found:.4f} ({found / whole - 1:+.1%}) from "
    + ("another" if rig.CONTROL else "ten nights"),
)
