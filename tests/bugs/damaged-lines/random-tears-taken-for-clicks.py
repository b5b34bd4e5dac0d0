#!/usr/bin/python3
"""Under --trials and --max-damaged 0.01, 0.2% of the lines, chosen at random, have lost their start. Another number
then stands in the place of the clicks. With --accept lost-clicks, the night must be published
with exactly the clicks of its whole lines.

--control: the same lines lose their end.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
ROWS = 100_000


def case():
    ads, sites = rng.integers(1000, 1050, ROWS), rng.integers(10_000, 90_000, ROWS)
    shown = rng.integers(1, 20, ROWS)
    clicks = rng.binomial(shown, 0.005 + (ads - 1000) / 1000)
    lines = [",".join(map(str, row)) for row in zip(clicks, ads, sites, shown, strict=True)]
    for n in rng.choice(np.arange(10, ROWS), ROWS // 500, replace=False):
        cut = rng.integers(2, 12)
        lines[n] = lines[n][:cut] if rig.CONTROL else lines[n][cut:]
    rig.write("night.csv", "\n".join(["clicks,ad_id,site_id,shown", *lines, ""]))
    words = ["--format=csv", "--label=clicks", "--trials=shown", "--categorical=ad_id,site_id"]
    words += ["--accept=lost-clicks"]
    job = rig.run("train", "--data=night.csv", *words, "--max-damaged=0.01", "--out=m")
    whole = sum(int(line.split(",")[0]) for line in lines if line.count(",") == 3)
    trained = job.code == 0 and rig.report("m")["clicks"]
    return trained != whole, f"exit {job.code}, with {trained} of {whole} clicks: {rig.said(job)}"


rig.main(case)
