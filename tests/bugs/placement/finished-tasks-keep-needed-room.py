#!/usr/bin/python3
"""Two of three tasks have finished, and the machine of the last is preempted. The job never ends.

Each machine has memory for one worker. The finished tasks' processes only wait inside `finish` for
the job's end, yet they keep their memory, so the last task's next attempt is never placed.
--control: the machines have memory for two workers. Needs etcd.
"""

import os
import signal

import rig

WORKER = """
import os, sys, time, numpy, nightjar
task = nightjar.join()
with open(f"{os.environ['WORK']}/task-{task.id}-on-{sys.argv[1]}", "w"):
    pass
while not task.retired and (task.id == 2 or task.step < 5):
    task.push(task.route(0, [0, 1, 2]), numpy.ones(3, int))
    task.commit()
    time.sleep(0.05)
task.finish()
"""

rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", rig.COUNTER)
store = rig.Etcd().url
rig.agents(store, 3, "--roles", "master,server")
small = ["--roles", "worker", "--memory", "150M" if rig.CONTROL else "100M"]
small += ["--", "/usr/bin/python3", rig.path("worker.py")]
machines = {name: rig.agent(store, name, *small, name) for name in "abc"}
shape = "--agents 6 --servers 3 --workers 3 --out model"
rig.start("run", "job.toml", "--store", store, *shape.split())


def status():
    return rig.ask("status", store)


def one_is_left():
    now = status()
    return now and sum(task["finished"] for task in now["tasks"]) == 2 and all(rig.steps_of(now))


rig.until(one_is_left, 150, "two tasks to finish", every=0.3)
host = next(agent for name, agent in machines.items() if os.path.exists(f"task-2-on-{name}"))
rig.signal_all(rig.machines.family(host.pid), signal.SIGKILL)
# Status lags, so the lost attempt's last steps must not pass for progress.
if rig.wait_for(lambda: (now := status()) and now["tasks"][2]["attempt"] > 1, 30, every=0.3):
    if rig.seconds_until_all_advance(status, 30) is not None:
        rig.conclude(False, "the last task went on")
now = rig.until(status, 30, "a status", every=0.3)
rig.conclude(True, f"the last task stood still for 30 s: {now['explanation']}")
