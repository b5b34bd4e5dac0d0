#!/usr/bin/python3
"""A custom worker honestly needs 17 s to score the one held-out file. That is within the step timeout, so it must not be cut off.

--control: the job has one worker instead of six. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, workers = rig.begin(230), 1 if "--control" in sys.argv else 6
rig.call("ip", "link", "set", "lo", "up")
for name, rows in (("train", 3000), ("test", 200)):
    (folder / f"{name}.csv").write_text(
        "y,id\n" + "".join(f"{i % 2},{name}{i}\n" for i in range(rows))
    )
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 8\n')
(folder / "worker.py").write_text("""
import os, time, numpy, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step(100):
    feed.read()
    task.tick(0)
    task.commit(feed.end_step())

def score(rows):
    with open(os.environ["WORK"] + "/tries", "a") as tries:
        print(f"{task.id}.{task.attempt}", file=tries)
    time.sleep(17)
    return numpy.zeros(len(rows), dtype=numpy.float32)
task.finish(score)
""")
began = rig.clock()
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        folder / "job.toml",
        "--data",
        folder / "train.csv",
        "--eval",
        folder / "test.csv",
        "--format",
        "csv",
        "--label",
        "y",
        "--workers",
        str(workers),
        "--out",
        folder / "model",
        "--",
        "/usr/bin/python3",
        folder / "worker.py",
    ],
    env=rig.ENV,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for(lambda: job.poll() is not None, 200)
if not (folder / "tries").exists():
    rig.give_up("nothing was scored")
tries = (folder / "tries").read_text().split()
rig.conclude(
    len(tries) > 1,
    f"{workers} workers: scoring was begun {len(tries)} times, by (task.attempt) {' '.join(tries)}; exit code {job.poll()} after {rig.clock() - began:.0f} s",
)
