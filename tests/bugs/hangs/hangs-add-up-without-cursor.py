#!/usr/bin/python3
"""A custom worker with --data reads a batch and takes 1,000 steps on it. It hangs four times, with 50 saved steps between. The fourth hang stops the job for 2 minutes.

--control: it reads a batch in every step. Needs root, for private namespaces.
"""

import subprocess
import sys
import time

import rig

folder, every = rig.begin(250), 1 if "--control" in sys.argv else 1000
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
(folder / "rows.txt").write_text("".join(f"{i % 2} 1:{i}\n" for i in range(1, 200001)))
(folder / "worker.py").write_text(f"""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
feed, first = nightjar.Feed(task), task.step
while True:
    reads = task.step % {every} == 0
    if reads and not feed.begin_step(10):
        break
    if reads:
        feed.read()
    task.pull([keys]).wait()
    if task.id == 0 and task.step == first + 50 and task.attempt <= 4:
        open(f"{{os.environ['WORK']}}/hang{{task.attempt}}", "w").close()
        time.sleep(1000)
    if task.id == 0 and task.step == first:
        open(f"{{os.environ['WORK']}}/start{{task.attempt}}", "w").close()
    time.sleep(0.02)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit(feed.end_step() if reads else None)
task.finish()
""")
where = ["--state", folder / "state"]
job = subprocess.Popen(
    [rig.NIGHTJAR, "run", toml, "--workers", "1", "--servers", "3", "--out", folder / "model"]
    + ["--data", folder / "rows.txt", "--format", "libsvm", *where, "--", *worker],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
costs = []
for attempt in range(1, 5):
    rig.wait_for((folder / f"hang{attempt}").exists, 30) or rig.give_up(f"no hang {attempt}")
    began = rig.clock()
    rig.wait_for((folder / f"start{attempt + 1}").exists, 130 if "--wait" in sys.argv else 31)
    costs.append(round(rig.clock() - began))
time.sleep(0.1)
rig.conclude(max(costs) > 30, f"seconds until a successor ran, or the watch ended: {costs}")
