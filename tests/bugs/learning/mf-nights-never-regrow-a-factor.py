#!/usr/bin/python3
"""If mf's first night misses one direction of taste, later nights take a week to find it.

This is why mf-nights-worse-than-one-job.py fails now and then, and these are its ratings. They have
8 tastes. In a bad run the first night finds 7, and spends the eighth factor on noise: its cosine with
the missing taste was 0.02. The weakest singular value of users times items is then 0.03 or less,
where 0.05 to 0.12 is usual. In the run that ended at +3.7% it was still 0.031 after five nights.

Timing only throws the dice. A step ends early if the master has not yet granted the next split
(FeedState::NextOrder), so the first steps, in which the factors leave their noise, differ between
runs of one seed. Here the first night has steps of 5,000 rows, which the grants keep ahead of, so a
seed nearly always gives the same model. mf-nights-lose-weak-tastes.py shows it with defaults alone.

--control: a seed whose first night finds all 8 tastes.
"""

import os

import numpy as np
import rig

TRAIN = ["train", "--format", "ratings", "--eval", "logs/test", "--accept", "worse"]
SEEDS = [78] if rig.CONTROL else [15, 169, 64]


def weakest(model):
    rows = rig.dump(model)
    sides = [[row[1:] for (m, key), row in rows.items() if m == side and key] for side in (0, 1)]
    users, items = (np.linalg.qr(side, "r") / len(side) ** 0.5 for side in sides)
    return np.linalg.svd(users @ items.T, compute_uv=False)[-1]


rig.allow_commands(170)
sizes = ["--rows", 2000000, "--test-rows", 100000, "--files", 10]
rig.must("generate", "ratings", "--out", "logs", *sizes)
files = sorted("logs/train/" + name for name in os.listdir("logs/train"))
rig.must(*TRAIN, "--data", *files, "--out", "whole")
whole = rig.report("whole")["eval"]["rmse"]
for seed in SEEDS:
    model = f"m{seed}"
    rig.must(*TRAIN, "--data", files[0], "--out", model, "--seed", seed, "--step-rows", 5000)
    strengths = [weakest(model)]
    for night in range(1, 10):
        rig.must(*TRAIN, "--data", files[night], "--init", model, "--out", model)
        if night in (2, 4, 9):
            strengths.append(weakest(model))
    rmse = rig.report(model)["eval"]["rmse"]
    if rmse > 1.02 * whole:
        break
rig.end(
    rmse > 1.02 * whole,
    f"RMSE {whole:.4f} from one job; {rmse:.4f} ({rmse / whole - 1:+.1%}) from ten nights with seed "
    f"{seed}. The weakest direction after nights 1, 3, 5 and 10: {np.round(strengths, 3)}; in one "
    f"job: {weakest('whole'):.3f}",
)
