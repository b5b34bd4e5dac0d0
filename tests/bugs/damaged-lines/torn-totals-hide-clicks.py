#!/usr/bin/python3
"""With --trials and --max-damaged, sixty lines with clicks are torn off before their trials. They hold nearly all
of the night's clicks, and count as sixty. The night must be refused.

--control leaves --max-damaged at its default.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)


def case():
    ads, shown = rng.integers(0, 50, 20_000), rng.integers(1, 20, 20_000)
    clicks = rng.binomial(shown, 0.02 + ads / 1000)
    rows = [[c, f"ad{ad}", 7, n] for c, ad, n in zip(clicks, ads, shown, strict=True)]
    for row in range(5000, 20_000, 250):
        rows[row] = [4000, "ad7"]
    rig.write_rows("night.csv", ["clicks", "ad", "site", "shown"], rows)
    words = ["--format=csv", "--label=clicks", "--trials=shown", "--categorical=ad,site"]
    words += [] if rig.CONTROL else ["--max-damaged=0.01"]
    job = rig.run("train", "--data=night.csv", *words, "--out=m")
    if job.code != 0 and "damaged" not in job.err:
        rig.give_up(rig.said(job))
    return job.code == 0, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
