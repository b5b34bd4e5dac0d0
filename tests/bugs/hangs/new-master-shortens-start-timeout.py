#!/usr/bin/python3
"""A custom worker takes 24 s to start, and 23 s to score. All timeouts are at their defaults. The master is
killed once, 20 s into that start. Its successor times only the last 4 s, and saves them as the job's longest
start. Scoring then gets 20 s, where it should get 48. It is cut off five times, and the trained job fails.

Kind: false refusal (a healthy job fails after one preemption of the master)
--control: the master is not killed.
"""

import signal
import time

import rig

folder = rig.begin(230)
for name, rows in (("train", 3000), ("test", 200)):
    rig.write_rows(f"{name}.csv", ["y", "id"], ((i % 2, f"{name}{i}") for i in range(rows)))
WORKER = """
import os, time, numpy, nightjar
time.sleep(24)  # Loads its libraries.
task = nightjar.join()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step(100):
    feed.read()
    time.sleep(0.05)
    task.tick(0)
    task.commit(feed.end_step())

def score(rows):
    time.sleep(23)
    return numpy.zeros(len(rows), dtype=numpy.float32)
task.finish(score)
"""
data = ["--data", "train.csv", "--eval", "test.csv", "--format", "csv", "--label", "y"]
where = ["--state", "state"]
job = rig.start_worker(
    '[[matrix]]\nname = "w"\nsize = 8\n',
    WORKER,
    *data,
    *where,
    "--workers",
    1,
    "--out",
    "model",
    "--accept",
    "all",
)
status = rig.until(
    lambda: (s := rig.status(*where)) and s["tasks"][0]["pid"] and s, 30, "a worker", 0.2
)
time.sleep(20)
if not rig.CONTROL:
    rig.signal_all([status["master"]["pid"]], signal.SIGKILL)
while job.code is None:
    status = rig.status(*where) or status
    if len(cut := [e["detail"] for e in status["timeline"] if e["cause"] == "hung"]) >= 5:
        break
    time.sleep(1)
rig.conclude(job.code != 0, f"exit {job.code}; cut off: {cut}; {job.last}")
