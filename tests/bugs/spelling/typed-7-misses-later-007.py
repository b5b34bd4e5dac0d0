#!/usr/bin/python3
"""A frame that pandas read from the training file scores one code as unseen, with no error.

The column `shop` has had 5 and other plain numbers. The code 007 first comes on the second night,
and is learnt. pandas reads the column as integers, so Python gets 7, and scores it as the unseen `7`.
`nightjar predict` gives the same rows of the same file the learnt score.

Kind: wrong answer
--control: pandas reads the column as text.
"""

import numpy as np
import pandas
import rig

import nightjar

rng = np.random.default_rng(7)
PLAIN = ["5", "8", *map(str, range(100, 130))]


def case():
    for name, shops in (("mon.csv", PLAIN), ("tue.csv", [*PLAIN, "007"])):
        shop = rng.choice(shops, 40_000)
        margin = np.where(shop == "007", -0.5, shop.astype(int) % 5 / 4 - 2.5)
        rig.write_csv(name, dict(click=rig.clicks(rng, margin), shop=shop))
        data = ["--data", name, "--format", "csv", "--label", "click", "--categorical", "shop"]
        rig.must("train", *data, "--init", "m", "--out", "m")
    learnt = rig.predict("m", "tue.csv")[shop == "007"].mean()
    if learnt < 0.28:
        raise rig.CannotJudge(f"007 scores {learnt:.2f}")
    frame = pandas.read_csv("tue.csv", dtype=str if rig.CONTROL else None)[["shop"]]
    try:
        typed = nightjar.load("m").predict(frame)[shop == "007"].mean()
    except nightjar.Error as error:
        return rig.CONTROL, f"refused: {error}"
    return abs(typed - learnt) > 0.01, f"the frame scores {typed:.2f}, and its file {learnt:.2f}"


rig.main(case)
