#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, a sound file that arrives late is refused for its region's own
click rate, although the model knows that rate.

The folder has date=/hour=/region= partitions, and `region` is a feature. The small region clicks
twice as often as the large one, on every day. In one hour its file comes after the run that trained
the other. The next run has only that file, and exits 3: "click-rate: 27.5% of the rows are clicks,
where a night has had 15.2%". Each later run tries the file alone again and exits 3, so its rows are
not trained until an operator steps in.

It breaks O1, that late files are trained (docs/reference/growing-folders.md: "a file came late: the
next run trains all that has arrived"). The gate's limits do not list this refusal.

--control delivers both regions' files together.
"""

import rig
from rig.impression_logs import deliver, impressions, rows_of_series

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

arrive(5, 0, REGIONS if rig.CONTROL else ["large"])
rig.must(*train)
if not rig.CONTROL:
    arrive(5, 0, ["small"])
runs = [rig.run(*train)]
for hour in (1, 2):
    arrive(5, hour)
    runs.append(rig.run(*train))
lacking = 27 * 7000 - rows_of_series("m")
reasons = [line.strip() for line in runs[-1].err.splitlines() if "click-rate:" in line]
rig.conclude(
    lacking > 0 or runs[-1].code != 0,
    f"three runs exited {[run.code for run in runs]}, and {lacking} sound rows are untrained {reasons}",
)
