#!/usr/bin/python3
"""mf with defaults depends on the ratings' unit: the same ratings times 0.001 give a far worse model.

--control leaves them as stars.
"""

import numpy as np
from rig import CONTROL, end, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
USERS, ITEMS = rng.normal(0, 0.4, 600), rng.normal(0, 0.4, 40000)
POPULAR = 1 / np.arange(30, 40030)


def write_ratings(path, rows, unit):
    user, item = (
        np.sort(rng.integers(0, 600, rows)),
        rng.choice(40000, rows, p=POPULAR / POPULAR.sum()),
    )
    stars = np.round(3.5 + USERS[user] + ITEMS[item] + rng.normal(0, 0.8, rows), 1)
    write_csv(path, dict(user=user, item=item, rating=[f"{unit * x:.6f}" for x in stars]))
    return stars.std()


with scratch():
    found = {}
    for unit in (1, 1.5) if CONTROL else (1, 0.01, 0.001):
        rng = np.random.default_rng(2)
        write_ratings("train.csv", 80000, unit)
        constant = write_ratings("test.csv", 20000, unit)
        result = run(
            "train",
            "--format",
            "ratings",
            "--data",
            "train.csv",
            "--eval",
            "test.csv",
            "--out",
            f"m{unit}",
        )
        if result.returncode == 0:
            found[unit] = report(f"m{unit}")["eval"]["rmse"] / unit
        elif result.returncode != 3 or unit == 1:
            end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    end(
        1 if max(found.values()) > 1.03 * found[1] else 0,
        "published, with RMSE in stars: "
        + ", ".join(f"{rmse:.3f} at unit {unit}" for unit, rmse in found.items())
        + f"; a constant has {constant:.3f}",
    )
