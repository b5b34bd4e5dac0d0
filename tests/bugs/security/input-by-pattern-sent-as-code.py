#!/usr/bin/python3
"""`run --code .` sends the command's own input with the code if --data or --eval names it by a
pattern, such as 'logs/*.csv' or 'logs/{mon,tue}'. The rows then go into the store, and to the state
folder of every agent that allows code, readable by all its users. Input of over 32 MiB gets the job
refused as "too large". The same files under `--data logs` are left out.

--control: --data names the folder.
"""

import os

import rig

WORKER = """
import glob, os, nightjar
task = nightjar.join()
with open(os.environ["WORK"] + "/sent", "w") as file:
    file.write(" ".join(glob.glob("**/*.csv", recursive=True)))
feed = nightjar.Feed(task)
while feed.begin_step(50_000):
    feed.read()
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
"""
rig.write("project/worker.py", WORKER)
os.chdir("project")
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n' + rig.COUNTER)


def run(rows, out):
    rig.write_rows("logs/a.csv", ["click", "user"], ((n % 2, f"u{n:060}") for n in range(rows)))
    data = "logs" if rig.CONTROL else "logs/*.csv"
    words = ["--code", ".", "--data", data, "--out", rig.path(out), "--workers", 1, "--servers", 2]
    return rig.run("run", "job.toml", *words, "--", "/usr/bin/python3", "worker.py")


saw = []
small = run(1000, "small")
if small.code != 0:
    rig.give_up(rig.said(small))
if sent := open(rig.path("sent")).read():
    saw.append(f"the worker's copy of the code held the input {sent}")
large = run(600_000, "large")
if large.code == 2 and "too large" in large.err:
    saw.append("36 MiB of input was refused: " + large.last)
elif large.code != 0:
    rig.give_up(rig.said(large))
rig.end(bool(saw), "; ".join(saw) or "the input was left out")
