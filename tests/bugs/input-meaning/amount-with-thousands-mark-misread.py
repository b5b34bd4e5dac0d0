#!/usr/bin/python3
"""A label has whole amounts with a point between the thousands, such as `1.534 €` beside `987 €`. They
were learnt as 1.534. The job must be refused, or predict the true mean.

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
