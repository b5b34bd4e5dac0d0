#!/usr/bin/python3
"""MISSED REFUSAL. Once a night without conversions has been accepted, later ones pass unasked.


The join with the conversions fails on the second night, so all are 0. The operator publishes it
with --accept, for the sake of its clicks. The third night is sound. On the fourth the join fails
again, and the job exits 0 without --accept. The model then predicts next to no conversions.

It breaks D12, and gate.md: `one-class` is among the objections that "must be accepted every night".

--control has a sound second night.
"""

import os

import rig
from rig.impression_logs import funnel, without

rig.begin(115)
os.chdir("/dev/shm")  # The runner gives each script its own.
train = ["train", "--format", "csv", "--model", "deep", "--init", "m", "--out", "m"]
train += ["--label", "click", "--label", "conversion:given=click"]
for day in (4, 5, 6, 7):
    log = without(funnel(day, 24000), "value")
    if day == 7 or (day == 5 and not rig.CONTROL):
        log["conversion"] = 0 * log["conversion"]
    rig.write_csv(f"{day}.csv", log)
    accept = ["--accept", "one-class,click-rate"] * (day == 5)
    job = (rig.run if day == 7 else rig.must)(*train, "--data", f"{day}.csv", *accept)
mean = rig.predict("m", "6.csv")[1::2].mean()
rig.conclude(
    job.code == 0,
    f"the fourth night exited {job.code}, and the model gives a conversion {mean:.4f}, of about 0.3",
)
