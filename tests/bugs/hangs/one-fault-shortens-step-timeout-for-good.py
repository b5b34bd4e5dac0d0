#!/usr/bin/python3
"""A custom worker is preempted once, in the job's first second, and replaced at once. A hundred quick steps
follow. Then steps take 5 or 17 s, within the timeout of 20 s. Each task is killed as hung after 15 s of
such a step, 44 and 77 s into the job, though no fault held it up. One task does not advance for 61 s.

Kind: false refusal (healthy workers are killed), and a stall over 30 s
--control: no worker is preempted. Nobody is killed, and no task waits over 29 s.
"""

import signal

import rig

folder = rig.begin(230)
WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
FIRST_LONG = 100
while not task.retired and task.step < FIRST_LONG + 5:
    task.pull([keys]).wait()
    time.sleep(0.1 if task.step < FIRST_LONG else 17 if (task.step + task.id) % 2 else 5)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
    with open(f"{os.environ['WORK']}/steps{task.id}", "a") as log:
        print(time.monotonic(), file=log)
task.finish()
"""
where = ["--state", "state"]
job = rig.start_worker(
    rig.COUNTER, WORKER, *where, "--workers", 2, "--staleness", 0, "--out", "model"
)
status = rig.until(
    lambda: (s := rig.status(*where)) and min(rig.steps_of(s)) > 5 and s, 30, "steps", 0.1
)
if not rig.CONTROL:
    rig.signal_all([status["tasks"][0]["pid"]], signal.SIGKILL)
job.wait(200)
report = rig.report("model") or rig.give_up(job.last)
cut = [
    f"task {e['id']} at {e['seconds']:.0f} s: {e['detail']}"
    for e in report["replacements"]
    if e["cause"] == "hung"
]
times = [list(map(float, open(f"steps{n}"))) for n in range(2)]
longest = max(b - a for each in times for a, b in zip(each, each[1:], strict=False))
rig.conclude(
    bool(cut), f"the longest time between a task's steps was {longest:.0f} s; cut off: {cut}"
)
