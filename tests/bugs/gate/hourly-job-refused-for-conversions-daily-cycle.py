#!/usr/bin/python3
"""The guide's hourly recipe, with clicks and conversions. People convert less at night, by the same
amount on every day. After a base of two whole days, the hours after midnight arrive one by one.
They are just like those hours of the two days before, so each run must publish them.

Kind: FALSE REFUSAL. Each run exits 3 with "click-rate: the label 'order': its mean is ..., where the
last night had ... Its labels may not have arrived yet". The same cycle in the clicks passes. A refused
hour does not join the series, so the next quiet hours are refused too, the model stays stale, and
every later run tries those hours again and exits 3 until someone accepts them.

Promise: an hourly job is judged as its hour, and "`click-rate` also passes the rate that those hours
had on earlier days, if the rows have a column of times" (docs/reference/gate.md). The recipe in
docs/nightly.md says to list several outputs in `label`, and needs no `--accept`.

Cause: OutputJudge::CheckMean in src/registry/gate/output_checks.cc calls OddClickRate on the earlier
jobs' totals. Only a first label of clicks gets OddClickRateOfSpan (job_span.cc), which also looks up
the job's own hours in the level table. CheckShare has the same gap.

Cure to try: judge each output by OddClickRateOfSpan, with its own table from ViewOfOutput.

--control: the clicks have that daily cycle, and the conversions have none.
"""

import os

import numpy as np
import rig
from rig import ad_logs

rig.allow_commands(200)
rig.write(
    "ranker.toml",
    'data = "logs"\nformat = "csv"\nmodel = "deep"\nlabel = ["click", "order:given=click"]\n'
    'init = "live"\nout = "live"\nonly-new = true\n',
)
cycle = {"click_cycle" if rig.CONTROL else "order_cycle": 0.5}


def deliver(log, hour):
    name = f"logs/date={log.date}/hour={hour:02}/part-0.csv"
    log.write(name, np.flatnonzero(log.hour == hour), click=log.click, order=log.order)
    os.utime(name, (1e9, 1e9))


days = [ad_logs.Log(day, 700_000, clicks=-2.2, **cycle) for day in range(3)]
for log in days[:2]:
    for hour in range(24):
        deliver(log, hour)
rig.must("train", "ranker.toml")

runs = []
for hour in range(6):
    deliver(days[2], hour)
    runs.append(rig.run("train", "ranker.toml"))
refused = [run for run in runs if run.code in (2, 3)]
if any(run.code not in (0, 2, 3) for run in runs):
    rig.give_up(f"a run failed: {[run.last for run in runs]}")
reason = [line.strip() for run in refused for line in run.err.splitlines() if "click-rate" in line]
rig.conclude(
    refused,
    f"the runs after six ordinary hours exited {[run.code for run in runs]}"
    + (f": {reason[0]}" if reason else ""),
)
