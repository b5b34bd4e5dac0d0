#!/usr/bin/python3
"""A column whose values hold an old, fixed date is dropped once it is down to two values.

`ranker` names the model that chose the ad: rank-2026-03-02, rank-2026-05-11 or rank-2026-08-17, in
any row of any hour. After five nights the oldest is retired. The other two go on as before, and
their click rates differ by a factor of two. --control names them rank-a, rank-b and rank-c.
"""

import datetime

import numpy as np
from rig import CONTROL, clicks, end, must, named, predict, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, RANKER = rng.normal(0, 0.5, 50), np.array([0, -0.4, 0.4])
NAMES = ["a", "b", "c"] if CONTROL else ["2026-03-02", "2026-05-11", "2026-08-17"]
NAMES = np.array(named("rank-", NAMES))
ROWS = 20000


def effect():
    chances = predict("m", "two.csv")
    return float(np.diff(np.log(chances / (1 - chances)))[0])


with scratch():
    write_csv("two.csv", dict(site=["s1", "s1"], ranker=NAMES[1:]))
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for number in range(7):
        path = f"logs/{datetime.date(2026, 10, 5) + datetime.timedelta(number)}.csv"
        site = rng.integers(0, 50, ROWS)
        ranker = rng.choice(3, ROWS, p=[0.02, 0.49, 0.49] if number < 5 else [0, 0.5, 0.5])
        labels = clicks(rng, -1.5 + SITE[site] + RANKER[ranker])
        write_csv(path, dict(click=labels, site=named("s", site), ranker=NAMES[ranker]))
        if number < 5:
            must(*train, "--data", path)
            learnt = effect()
            continue
        if learnt < 0.6:
            end(2, f"could not judge: five nights taught only {learnt:.2f} of 0.8")
        result = run(*train, "--data", path)
        if result.returncode != 0:
            end(1, f"the ordinary night {number + 1} exited {result.returncode}: {said(result)}")
        if effect() < learnt / 2:
            end(
                1,
                f"night {number + 1} exited 0, and the rankers' log odds now differ by {effect():.2f}. The night before it was {learnt:.2f}, and the truth is 0.8",
            )
    end(0, f"the rankers' log odds differ by {effect():.2f}, and the truth is 0.8")
