#!/usr/bin/python3
"""A job file accepts `uncompared` and `lost-clicks`, as the manual advises for totals without ids whose lines are torn
at random. A small night is then given --accept volume, which must not take those two away.

--control: the command line repeats them.
"""

import numpy as np
import rig

JOB = """
format = "csv"
label = "click"
trials = "shown"
max-damaged = 0.01
init = "m"
out = "m"
workers = 1
accept = ["uncompared", "lost-clicks"]
"""


def night(day, pages):
    rng = np.random.default_rng(day)
    shown, site = rng.integers(1, 30, pages), rng.integers(0, 10, pages)
    clicks = rng.binomial(shown, 0.05 + site / 50)
    rows = list(zip(clicks, rig.named("s", site), shown, strict=True))
    rows[pages // 2] = rows[pages // 2][:2]
    rig.write_rows(f"{day}.csv", ["click", "site", "shown"], rows)
    return "train", "job.toml", f"--data={day}.csv"


def case():
    rig.write("job.toml", JOB)
    rig.must(*night(1, 20_000))
    job = rig.run(*night(2, 2000), "--accept=volume" + ",uncompared,lost-clicks" * rig.CONTROL)
    return job.code != 0, f"exit {job.code}: {rig.said(job)}"


rig.main(case)
