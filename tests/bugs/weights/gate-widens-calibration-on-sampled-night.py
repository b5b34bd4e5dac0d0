#!/usr/bin/python3
"""WRONG ANSWER. A night of a million rows keeps its 4,900 clicks and one unclicked row in 1,000. Its weights still say
450, from before the sampling was changed. The held-out rows are right, and have 24,000 clicks. The job's own report says
that the model predicts over twice those clicks, and yet the gate passes it and the command exits 0. The same error on
a night that is not sampled is refused.

It breaks the promise of docs/reference/gate.md that `calibration` refuses a job whose predicted clicks are off by a
factor of 1.75 on held-out rows.

The cause is in CheckCalibration and ClicksToLearnFrom (src/registry/gate/model_checks.cc). The factor is widened by the
chance in the night's clicks, which are reckoned as its number of lines times its weighted click rate. That gives under a
hundred clicks where there are 4,900, so the factor grows to over 3. For the same reason, the held-out clicks are undercounted.

The cure to try is to count the clicks by their own effective number, the square of their weights' sum over the sum of
their squares, and the unclicked rows likewise.

--control: the night has as many unclicked rows as its weights stand for, each with the weight 1.
"""

import numpy as np
import rig

SITES = np.random.default_rng(0).normal(0, 1.2, 10)
rng = np.random.default_rng(1)


def write_night(name, rows, one_in, weight):
    site = rng.integers(0, 10, rows)
    click = rig.clicks(rng, np.log(0.003) + SITES[site])
    kept = (click == 1) | (rng.random(rows) < 1 / one_in)
    site, click = site[kept], click[kept]
    ad = rig.named("a", rng.integers(0, 300, len(site)))
    rig.write_csv(
        name, dict(click=click, n=np.where(click, 1, weight), site=rig.named("s", site), ad=ad)
    )


write_night("night.csv", 1_000_000, *((1000 / 450, 1) if rig.CONTROL else (1000, 450)))
write_night("new.csv", 5_000_000, 1000, 1000)
words = "--data night.csv --eval new.csv --format csv --label click --weight n --workers 1 --out m".split()
result = rig.run("train", *words)
if result.code != 0:
    rig.end(0 if result.code in (2, 3) else 2, f"the job exited {result.code}: {rig.said(result)}")
ratio = rig.report("m")["eval"]["calibration"]
rig.end(
    ratio > 2, f"the model was published, and its report has a held-out calibration of {ratio:.2f}"
)
