#!/usr/bin/python3
"""A custom worker whose task had one step hangs as it scores, and was not replaced for ten minutes.

Its attempt has not warmed up, so the hang looks like a long compilation. The script waits 35 s.

Kind: hang
--control: the task has ten steps, and the worker is replaced after 20 s.
"""

import os

import rig

WORKER = f"""
import os, time, numpy, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step({20 if rig.CONTROL else 1000}):
    feed.read()
    task.tick(0)
    task.commit(feed.end_step())

def score(rows):
    if not os.path.exists("hung"):
        open("hung", "w").close()
        time.sleep(3600)
    open("scored", "w").close()
    return numpy.zeros(len(rows), dtype=numpy.float32)
task.finish(score)
"""


def case():
    for name in "train", "test":
        rig.write_rows(f"{name}.csv", ["y", "id"], [(n % 2, f"{name}{n}") for n in range(200)])
    data = ["--data", "train.csv", "--eval", "test.csv", "--format", "csv", "--label", "y"]
    rig.start_worker(rig.COUNTER, WORKER, *data, "--workers", 1, "--out", "m")
    rig.until(lambda: os.path.exists("hung"), 40, "the hang")
    began = rig.clock()
    rig.wait_for(lambda: os.path.exists("scored"), 35)
    took = rig.clock() - began
    return took > 30, f"after {took:.0f} s, scoring had gone on: {os.path.exists('scored')}"


rig.main(case)
