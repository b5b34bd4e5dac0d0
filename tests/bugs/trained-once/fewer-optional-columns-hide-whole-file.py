#!/usr/bin/python3
"""A file comes again with `browser`, which only some files have on both nights. It has had `device` all along. One
host lacked `device` on the first night and none does on the second, and so the file is trained twice.

--control: it comes again as it was, and the night is refused.
"""

import itertools

import numpy as np
import rig

ROWS = 4000
REQUESTS = itertools.count()
rng = np.random.default_rng(1)


def more(*names):
    return {name: rig.named(name, rng.integers(0, 9, ROWS)) for name in names}


def draw(*names):
    users = rig.named("u", rng.integers(0, 10**6, ROWS))
    requests = [next(REQUESTS) for _ in users]
    return {
        "click": (rng.random(ROWS) < 0.2).astype(int),
        "user": users,
        "request": requests,
    } | more(*names)


def case():
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words += ["--id=request", "--ignore=request"]
    repeated = draw("device")
    rig.write_csv("night0/a.csv", repeated)
    rig.write_csv("night0/b.csv", draw("device", "browser"))
    rig.write_csv("night0/c.csv", draw())
    rig.must(*words, "--data=night0")
    rig.write_csv("night1/again.csv", repeated if rig.CONTROL else repeated | more("browser"))
    rig.write_csv("night1/c.csv", draw("device", "browser") if rig.CONTROL else draw("device"))
    job = rig.run(*words, "--data=night1")
    if job.code != 0 and "again.csv" not in job.err:
        rig.give_up(rig.said(job))
    return job.code == 0, f"exit {job.code}: {job.last}"


rig.main(case)
