#!/usr/bin/python3
"""A job with --workers 1..3 loses one of three worker machines, and stands still for good.

Each machine has memory for one worker. Task 0's is preempted before that task's first step. Two
machines remain and one would do, but their tasks only wait at the bound for task 0, which is never
placed. With --crash it has trained and crashed once, and its successor is preempted instead.
--control: the lost task has trained, and has not crashed. Needs etcd.
"""

import os
import signal
import sys

import rig

WORKER = """
import os, pathlib, sys, time, numpy, nightjar
os.chdir(os.environ["WORK"])
def await_preemption():
    pathlib.Path(sys.argv[1] + ".doomed").touch()
    time.sleep(600)
if os.path.exists("crashed"):
    os.remove("crashed")
    await_preemption()
task = nightjar.join()
if (task.id, task.attempt) == (0, 1) and os.path.exists("start-slowly"):
    await_preemption()
keys, feed = task.route(0, [0, 1, 2]), nightjar.Feed(task)
while feed.begin_step(1):
    if (task.id, task.attempt) == (0, 1) and os.path.exists("crash"):
        os.rename("crash", "crashed")
        os._exit(1)
    if task.id == 0 and os.path.exists("control"):
        os.rename("control", sys.argv[1] + ".doomed")
    feed.read()
    task.pull([keys]).wait()
    task.push(keys, numpy.ones(3, int))
    task.commit(feed.end_step())
    with open("steps", "a") as file:
        file.write(".")
    time.sleep(0.05)
task.finish()
"""
CASE = "control" if rig.CONTROL else "crash" if "--crash" in sys.argv else "start-slowly"

rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", rig.COUNTER)
rig.numbered_rows("rows.svm", 400_000)
if starts_slowly := CASE == "start-slowly":
    rig.write(CASE, "")
store = rig.Etcd().url
rig.agents(store, 3, "--roles", "master,server")
small = ["--roles", "worker", "--memory", "100M", "--spares", 0]
small += ["--", "/usr/bin/python3", rig.path("worker.py")]
machines = {name: rig.agent(store, name, *small, name) for name in "abc"}
shape = "--agents 6 --servers 3 --workers 1..3 --format libsvm --data rows.svm --out model"
rig.start("run", "job.toml", "--store", store, *shape.split())


def trains():
    now = rig.ask("status", store)
    return now and sum(steps > 0 for steps in rig.steps_of(now)) >= 3 - starts_slowly


def doomed():
    return [agent for name, agent in machines.items() if os.path.exists(f"{name}.doomed")]


rig.until(trains, 150, "training", every=0.3)
rig.write(CASE, "")
rig.signal_all(rig.machines.family(rig.until(doomed, 90, "task 0")[0].pid), signal.SIGKILL)
goal = os.path.getsize("steps") + 25  # More than the bound allows without task 0.
if rig.wait_for(lambda: os.path.getsize("steps") >= goal, 40):
    rig.conclude(False, "the job went on")
now = rig.until(lambda: rig.ask("status", store), 30, "a status", every=0.3)
rig.conclude(True, f"after 40 s the steps are {rig.steps_of(now)}: {now['explanation']}")
