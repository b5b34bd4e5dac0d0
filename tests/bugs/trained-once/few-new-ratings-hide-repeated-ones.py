#!/usr/bin/python3
"""A fifth of last night's ratings are trained again, with exit code 0 and no note, if 3% of tonight's
rows are ratings that users have changed. Those few switch off the check for all the others.

--control: nobody changes a rating.
"""

import numpy as np
import rig

ROWS = 20_000
rng = np.random.default_rng(4)


def night(name, rows):
    rig.write_rows(name, ["user", "item", "rating"], rng.permutation(rows))
    words = ["--format=ratings", "--init=m", "--out=m", "--workers=1", "--servers=2"]
    return rig.run("train", "--data", name, *words, seconds=250)


def case():
    user, item = np.divmod(rng.choice(2000 * 500, 2 * ROWS, replace=False), 500)
    stars = 1 + item % 4 + rng.integers(0, 2, 2 * ROWS)
    monday, tuesday = np.split(np.column_stack([user, item, stars]), 2)
    tuesday[:4000] = monday[:4000]
    if not rig.CONTROL:
        tuesday[-600:] = monday[-600:]
        tuesday[-600:, 2] += np.where(monday[-600:, 2] > 2, -1, 1)
    if (first := night("mon.csv", monday)).code != 0:
        raise rig.CannotJudge(rig.said(first))
    job = night("tue.csv", tuesday)
    if job.code != 0 and "already holds rows" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0, f"4000 of {ROWS} rows are repeats: exit {job.code}"


rig.main(case)
