#!/usr/bin/python3
"""Only some of each night's files have the list `tags`. A file that lacked it comes again with it on the next night,
and is trained twice.

--control: it comes again as it was, and the night is refused.
"""

import itertools

import numpy as np
import rig

ROWS = 4000
REQUESTS = itertools.count()
rng = np.random.default_rng(1)


def draw():
    users = rig.named("u", rng.integers(0, 10**6, ROWS))
    requests = [next(REQUESTS) for _ in users]
    return {"click": (rng.random(ROWS) < 0.2).astype(int), "user": users, "request": requests}


def tags():
    return {"tags": [f"t{a}|t{b}" for a, b in rng.integers(0, 30, (ROWS, 2))]}


def case():
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words += ["--id=request", "--ignore=request"]
    words.append("--list=tags:|")
    repeated = draw()
    rig.write_csv("night0/a.csv", repeated)
    rig.write_csv("night0/b.csv", draw() | tags())
    rig.must(*words, "--data=night0")
    rig.write_csv("night1/a.csv", draw() | tags() if rig.CONTROL else draw())
    rig.write_csv("night1/again.csv", repeated if rig.CONTROL else repeated | tags())
    job = rig.run(*words, "--data=night1")
    if job.code != 0 and "again.csv" not in job.err:
        rig.give_up(rig.said(job))
    return job.code == 0, f"exit {job.code}: {job.last}"


rig.main(case)
