#!/usr/bin/python3
"""A new night of implicit ratings is refused as "rows that the model already holds".

Each night lists once who played which song, with the rating 1. A tenth of the plays are of a listener's
favourite. Each night is drawn by itself, so no row was copied. Release 0.4.0 trains both nights.

--control: nobody has a favourite.
"""

import numpy as np
import rig

USERS = 4000
rng = np.random.default_rng(3)
favourites = rng.integers(0, 3000, USERS)


def night(name):
    user, item = rng.integers(0, USERS, 20_000), rng.integers(0, 3000, 20_000)
    if not rig.CONTROL:
        item = np.where(rng.random(len(user)) < 0.2, favourites[user], item)
    pairs = rng.permutation(np.unique(np.column_stack([user, item]), axis=0))
    rig.write_rows(name, ["user", "item", "rating"], ([*pair, 1] for pair in pairs))
    words = ["--format=ratings", "--init=m", "--out=m", "--workers=1", "--servers=2"]
    return rig.run("train", "--data", name, *words, "--accept=all", seconds=250)


def case():
    if (first := night("mon.csv")).code != 0:
        raise rig.CannotJudge(rig.said(first))
    job = night("tue.csv")
    if job.code != 0 and "already holds rows" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code != 0, f"the second night exits {job.code}: {job.last}"


rig.main(case)
