#!/usr/bin/python3
"""A model has learnt a category of dates as 2019-03-14, and Python is given 03/14/2019 in a dict. The
call must be refused, or get the learnt scores.

--control: the frames are spelt as in training.
"""

import numpy as np
import rig

import nightjar

rng = np.random.default_rng(11)
DAYS = [(month, day) for month in (3, 7, 11) for day in range(13, 27)]
CASES = {
    "dates": ([f"2019-{m:02}-{d}" for m, d in DAYS], [f"{m:02}/{d}/2019" for m, d in DAYS]),
}


def case():
    wrong = []
    for name, (trained, respelt) in CASES.items():
        picks = rng.integers(0, len(trained), 30_000)
        click = rig.clicks(rng, picks % 2 * 3.0 - 2.5)
        rig.write_csv("night.csv", dict(click=click, who=np.array(trained)[picks]))
        rig.must(
            "train",
            "--data",
            "night.csv",
            "--format",
            "csv",
            "--label",
            "click",
            "--categorical",
            "who",
            "--out",
            name,
        )
        model = nightjar.load(name)
        right = model.predict(dict(who=np.array(trained)[picks[:2000]].tolist()))
        given = np.array(trained if rig.CONTROL else respelt)[picks[:2000]]
        try:
            scores = model.predict(dict(who=given.tolist()))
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
