#!/usr/bin/python3
"""A night of ratings that are all one row late is published, and ruins the model.

--control adds --eval, and the same night is refused.
"""

import os

import numpy as np
from rig import CONTROL, end, must, predict, run, said, scratch, write_csv

with scratch():
    must(
        "generate", "ratings", "--out", "logs", "--rows", 600000, "--test-rows", 50000, "--files", 6
    )
    files = sorted("logs/train/" + name for name in os.listdir("logs/train"))
    train = ["train", "--format", "ratings", "--init", "m", "--out", "m"]
    train += ["--eval", "logs/test"] if CONTROL else []
    truth = np.concatenate(
        [
            np.loadtxt("logs/test/" + name, delimiter=",", usecols=2)
            for name in sorted(os.listdir("logs/test"))
        ]
    )

    def rmse():
        return np.sqrt(np.mean((predict("m", "logs/test") - truth) ** 2))

    for path in files[:5]:
        must(*train, "--data", path, "--accept", "worse")
    before = rmse()
    user, item, rating = np.loadtxt(files[5], delimiter=",", dtype=str, unpack=True)
    write_csv("bad.csv", dict(user=user, item=item, rating=np.roll(rating, 1)), header=False)
    result = run(*train, "--data", "bad.csv")
    if result.returncode in (2, 3):
        end(0, f"the night was refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    end(
        1,
        f"ratings on the wrong rows were published; RMSE went from {before:.3f} to {rmse():.3f}, "
        f"and a constant has {truth.std():.3f}",
    )
