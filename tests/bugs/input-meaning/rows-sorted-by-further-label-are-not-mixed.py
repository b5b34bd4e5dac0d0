#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Input that is sorted by a further label is trained in file order, which spoils that
output.

A night of 500,000 rows has the labels click and value. It lies in four files, each sorted by the
value, as after sortWithinPartitions. The job exits 0 without a warning. On held-out rows the value
has a calibration of about 1.38 and a deviance of 0.57, where the same rows unsorted give 0.99 and
0.36. With all rows in one sorted file, the model is worse than a constant, and the gate refuses the
sound night. If the value is the job's first label, the same order does no harm.

It breaks I18 and D13: "You need not shuffle. Rows that are sorted by something other than time are
mixed" (docs/your-logs.md), and each output has its own level.

--control leaves the rows of each file unsorted.
"""

import numpy as np
import rig
from rig.impression_logs import ranked, without

rig.begin(115)
night, held_out = (without(ranked(*shape), "conversion") for shape in [(1, 500000), (2, 60000)])
for part in range(4):
    rows = np.arange(part, 500000, 4)
    if not rig.CONTROL:
        rows = rows[np.argsort(night["value"][rows])]
    rig.write_csv(f"night/part-{part}.csv", {name: values[rows] for name, values in night.items()})
rig.write_csv("held-out.csv", held_out)

labels = ["--label", "click", "--label", "value:loss=gamma"]
job = rig.run(
    "train", "--data", "night", "--format", "csv", "--model", "deep", *labels, "--out", "m"
)
if job.code == 3:
    rig.conclude(True, f"the sound night was ruined and refused: {rig.said(job)[-200:]}")
if job.code != 0:
    rig.give_up(rig.said(job))
values = rig.predict("m", "held-out.csv")[1::2]
shares = held_out["value"] / values
ratio, deviance = values.mean() / held_out["value"].mean(), 2 * np.mean(shares - 1 - np.log(shares))
rig.conclude(
    abs(ratio - 1) > 0.1 or deviance > 0.4,
    f"the job exited 0, and the value's held-out calibration is {ratio:.2f}, and its deviance "
    f"{deviance:.2f} (0.36 unsorted)",
)
