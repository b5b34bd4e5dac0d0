#!/usr/bin/python3
"""Under --only-new, a region whose files came in separate runs was refused from the ninth job on.

The small region clicks twice as often as the large one. The first job has a day of both. From then
on, each run finds the file of one region and hour. Only the first job shows them side by side.

Kind: wrong refusal
--control delivers both regions' files together.
"""

import rig
from rig.impression_logs import deliver, impressions

rig.begin(110)
REGIONS = {"large": (6000, 0.0), "small": (1000, 1.0)}  # Rows in an hour, and log odds.
train = ["train", "--data", "logs", "--format", "csv", "--label", "click", "--id", "request"]
train += ["--ignore", "request", "--init", "m", "--out", "m", "--only-new"]


def arrive(day, hour, regions=REGIONS):
    for region in regions:
        rows, shift = REGIONS[region]
        name = f"logs/date=2024-03-{day:02}/hour={hour:02}/region={region}/part-0.csv"
        deliver(name, impressions(day, [hour], rows, shift, seed=rows))


for hour in range(24):
    arrive(4, hour)
rig.must(*train)

for hour in range(5):
    for regions in [REGIONS] if rig.CONTROL else [["large"], ["small"]]:
        arrive(5, hour, regions)
        job = rig.run(*train)
        if job.code != 0:
            rig.conclude(True, f"hour {hour} of {regions} exited {job.code}: {job.err[-300:]}")
rig.conclude(False, "every run was published")
