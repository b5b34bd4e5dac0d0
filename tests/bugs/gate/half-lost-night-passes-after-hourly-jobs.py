#!/usr/bin/python3
"""A series has three nights, and then a day of hourly jobs. The click rate has a daily cycle. The next
job is a whole night again, and it has lost the clicks of every other row, as in the guide's example of
a bad night. The gate must refuse it, as it does when the day before was trained as one night.

Kind: WRONG ANSWER. The job exits 0, and the published model predicts half of the real clicks. The night
must have about the quietest hour's rate: here the cycle swings by 0.6 in log odds, and at 0.45 it was refused.

Promise: "Nights are still held to the last 14 nights, however many hourly jobs came between"
(docs/reference/gate.md), and "A job of under 20 hours is remembered as an hourly job, so an ordinary
night after it is still held to earlier nights" (docs/reference/growing-folders.md). The known issue
about a busy hour is of an hourly job, and this is a whole day of 24 hours.

Cause: OddClickRateOfSpan in src/registry/gate/job_span.cc compares the job with
plan.parent().nights(), which also holds the last 24 hourly jobs. So a whole day passes if its rate is
within 1.3 times that of the quietest hour. OddVolumeOfSpan uses NightsOrAllJobs there. The checks of
further outputs, in output_checks.cc, also count the hourly jobs as nights.

Cure to try: compare a job without job_hours with NightsOrAllJobs(plan) only.

--control: the fourth day is trained as one night, and not hour by hour.
"""

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
options = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]


def deliver(day, loses_clicks=False):
    log = ad_logs.Log(day, 200_000, clicks=-2.6, click_cycle=0.6)
    click = log.click * (np.arange(len(log.click)) % 2) if loses_clicks else log.click
    for hour in range(24):
        name = f"logs/date={log.date}/hour={hour:02}/part-0.csv"
        log.write(name, np.flatnonzero(log.hour == hour), click=click)
    return f"logs/date={log.date}"


for day in range(3):
    rig.must("train", *options, "--data", deliver(day))
folder = deliver(3)
for data in [folder] if rig.CONTROL else [f"{folder}/hour={hour:02}" for hour in range(24)]:
    rig.must("train", *options, "--data", data)

night = rig.run("train", *options, "--data", deliver(4, loses_clicks=True))
if night.code not in (0, 2, 3):
    rig.give_up(night.last)
later = ad_logs.Log(7, 50_000, clicks=-2.6, click_cycle=0.6)
ratio = rig.predict("model", later.write("later.csv")).sum() / later.click_chance.sum()
rig.conclude(
    night.code == 0 and ratio < 0.9,
    f"the night that lost half its clicks exited {night.code}, and the current model predicts "
    f"{ratio:.2f} of the real clicks",
)
