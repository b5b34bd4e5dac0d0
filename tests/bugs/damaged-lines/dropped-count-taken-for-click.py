#!/usr/bin/python3
"""Under --trials and --max-damaged, a writer leaves out a missing count with its comma, on 0.2% of the lines, which
are picked at random. Each line's cost then stands in the place of its clicks. With --accept lost-clicks, the night
must be published with exactly the clicks of its whole lines.

--control: those lines lack their last field.
"""

import numpy as np
import rig

ROWS = 50_000
rng = np.random.default_rng(1)


def case():
    ads, shown = rng.integers(0, 50, ROWS), rng.integers(1, 20, ROWS)
    clicks, costs = rng.binomial(shown, 0.02 + ads / 1000), rng.integers(1, 9, ROWS)
    lines = zip(rig.named("ad", ads), shown, clicks, costs, strict=True)
    rows = [list(line) for line in lines]
    for row in rng.choice(range(2000, ROWS), 100, replace=False):
        del rows[row][3 if rig.CONTROL else 2]
    rig.write_rows("night.csv", ["ad", "shown", "clicks", "cost"], rows)
    words = ["--format=csv", "--label=clicks", "--trials=shown", "--max-damaged=0.01"]
    words += ["--accept=lost-clicks"]
    job = rig.run("train", "--data=night.csv", *words, "--out=m")
    if job.code != 0 and "lost-clicks" not in job.err:
        rig.give_up(rig.said(job))
    whole = sum(row[2] for row in rows if len(row) == 4)
    trained = job.code == 0 and rig.report("m")["clicks"]
    return trained != whole, f"exit {job.code}, with {trained} of {whole} clicks: {rig.said(job)}"


rig.main(case)
