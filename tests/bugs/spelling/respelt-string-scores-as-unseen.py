#!/usr/bin/python3
"""Python scores a whole frame of respelt strings as unseen, with no error.

A model has learnt UUIDs in small letters, or 1 and 0. A frame of 2,000 rows has
the UUIDs in capitals, or `yes` and `no`. The column then loses all its effect. `nightjar predict`
refuses the same rows in a file, and release 0.3.0 raised for the frame too.

Kind: wrong answer
--control: the frames are spelt as in training.
"""

import uuid

import numpy as np
import pandas
import rig

import nightjar

rng = np.random.default_rng(11)
USERS = [str(uuid.UUID(bytes=rng.bytes(16), version=4)) for _ in range(40)]
CASES = {
    "capitals": (USERS, [user.upper() for user in USERS]),
    "yes": (["0", "1"], ["no", "yes"]),
}


def case():
    wrong = []
    for name, (trained, respelt) in CASES.items():
        picks = rng.integers(0, len(trained), 30_000)
        click = rig.clicks(rng, picks % 2 * 3.0 - 2.5)
        rig.write_csv("night.csv", dict(click=click, who=np.array(trained)[picks]))
        rig.must(
            "train", "--data", "night.csv", "--format", "csv", "--label", "click", "--out", name
        )
        model = nightjar.load(name)
        right = model.predict(pandas.DataFrame(dict(who=np.array(trained)[picks[:2000]])))
        given = np.array(trained if rig.CONTROL else respelt)[picks[:2000]]
        try:
            scores = model.predict(pandas.DataFrame(dict(who=given)))
        except nightjar.Error:
            if rig.CONTROL:
                raise
            continue
        if (error := np.abs(scores - right).mean()) > 0.02:
            rig.write_csv("scored.csv", dict(who=given))
            code = rig.run("predict", name, "--data", "scored.csv").code
            wrong.append(f"{name}: off by {error:.2f}, where the command exits {code}")
    return bool(wrong), f"scored wrongly with no error: {wrong}"


rig.main(case)
