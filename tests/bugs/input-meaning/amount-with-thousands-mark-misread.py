#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. Whole amounts with a point between the thousands, such as `1.534 €` beside `987 €`,
are learnt as 1.534.

The file has semicolons, as a German spreadsheet writes it. Every amount under 1,000 is a whole
number, and every amount with a point has exactly three digits after it. The job exits 0 without a
warning, and the model predicts about half of the true mean value, since the largest orders count as
the smallest. The American spelling of the same amounts, `1,534`, is refused, though with the untrue
reason that the label "takes numbers up to 1e20".

It breaks I2, that input which can be read in two ways is refused, and D9, that a prediction is a
mean on the label's own scale.

The cause is ReadOutputLabel in src/data/input/encode/labels.cc. It calls ParseNumber on each text
by itself, and MeasureOutputs in src/data/input/plan/label_scales.cc never asks how the column as a
whole writes its numbers.

I would let the sample of labels settle each amount's marks, as FindCommas does for features, and
refuse a column whose only fractions have three digits while its larger numbers are all whole.

--control writes the same amounts without the point.
"""

import numpy as np
import rig
from rig.impression_logs import funnel, outputs

rig.begin(110)
log = funnel(4, 48000, mean=700)
log["value"] = np.round(log["value"])
mark = "" if rig.CONTROL else "."
texts = ["" if np.isnan(value) else f"{value:,.0f} €".replace(",", mark) for value in log["value"]]
rows = zip(*(log | {"value": texts}).values(), strict=True)
rig.write(
    "night.csv", "".join(";".join(map(str, row)) + "\n" for row in [list(log), *rows]).encode()
)

labels = ["click", "conversion:given=click", "value:given=conversion:loss=gamma"]
options = ["--format", "csv", "--model", "deep", *(f"--label={label}" for label in labels)]
job = rig.run("train", "--data", "night.csv", *options, "--out", "m")
if job.code in (2, 3) and "value" in job.err and not rig.CONTROL:
    rig.conclude(False, f"refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
ordered = log["conversion"] > 0
ratio = outputs("m", log)[ordered, 2].mean() / log["value"][ordered].mean()
rig.conclude(abs(ratio - 1) > 0.15, f"the job exited 0, and predicts {ratio:.2f} of the true value")
