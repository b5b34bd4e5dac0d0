#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A further label that has 0, 1 and -1 side by side is trained with -1 as a "no".

Logs for several tasks often write -1 where one task's outcome is not known. Here 30% of the rows,
drawn at random, have -1 as their conversion. The job exits 0 without a warning, and the model
predicts about 0.70 of the true conversions. The same mix in the first label is refused: "rows side
by side have the labels 0 and -1, so one may stand for an unknown outcome".

It breaks I2, that input which can be read in two ways is refused, and the rule of
docs/reference/schema.md that labels are "0/1 or -1/+1 (one of these in a file)". By
docs/several-outputs.md, `logistic` takes 0 or 1, and a label that its loss cannot take is damage.

--control leaves the unknown conversions empty.
"""

import numpy as np
import rig
from rig.impression_logs import funnel, outputs, without

rig.begin(110)
truth = without(funnel(4, 60000), "value")
unknown = np.random.default_rng(1).random(len(truth["click"])) < 0.3
logged = np.where(unknown, "" if rig.CONTROL else "-1", truth["conversion"].astype(str))
rig.write_csv("night.csv", truth | {"conversion": logged})

labels = ["--label", "click", "--label", "conversion:given=click"]
job = rig.run(
    "train", "--data", "night.csv", "--format", "csv", "--model", "deep", *labels, "--out", "m"
)
if job.code in (2, 3) and "conversion" in job.err and not rig.CONTROL:
    rig.conclude(False, f"refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
clicked = truth["click"] > 0
ratio = outputs("m", truth)[clicked, 1].mean() / truth["conversion"][clicked].mean()
rig.conclude(
    abs(ratio - 1) > 0.12, f"the job exited 0, and predicts {ratio:.2f} of the true conversions"
)
