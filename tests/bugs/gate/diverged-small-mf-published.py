#!/usr/bin/python3
"""An mf job of 900 small ratings diverges, with a rate that is too high for them. The gate must refuse it by `constant`.
--control has 1,100 ratings."""

import json
import random

import rig
from rig import CONTROL, CannotJudge, last_line, main


def case():
    draw = random.Random(1)
    users, items = (
        [draw.gauss(0, 0.5) for _ in range(300)],
        [draw.gauss(0, 0.5) for _ in range(200)],
    )
    pairs = [(draw.randrange(300), draw.randrange(200)) for _ in range(1100 if CONTROL else 900)]
    shares = [
        min(5, max(1, round(3.3 + users[u] + items[i] + draw.gauss(0, 0.5)))) / 100
        for u, i in pairs
    ]
    rig.write(
        "r.csv",
        "user,item,rating\n"
        + "".join(f"{u},{i},{s}\n" for (u, i), s in zip(pairs, shares, strict=False)),
    )
    mean = sum(shares) / len(shares)
    constant = (sum((s - mean) ** 2 for s in shares) / len(shares)) ** 0.5
    code, text = rig.outcome(
        "train", "--format", "ratings", "--data", "r.csv", "--out", "m", "--learning-rate", 1
    )
    if code == 3:
        return False, last_line(text)
    if code != 0:
        raise CannotJudge(last_line(text))
    rmse = json.loads(rig.must("eval", "m", "--data", "r.csv", "--json").text)["rmse"]
    return (
        rmse > 1.5 * constant,
        f"exit 0; the RMSE on its own training rows is {rmse / constant:.2f} times that of a constant",
    )


main(case)
