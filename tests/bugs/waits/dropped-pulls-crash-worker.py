#!/usr/bin/python3
"""A healthy worker crashes when a server pauses, because pulls that it has dropped still count as open.

The worker starts a pull in each step, and uses it if it is ready in time. Otherwise it drops the pull
and goes on with the values that it has. It never holds more than one pull. client.h says that dropping
the object abandons the read, and client.md that lost servers only make calls take longer.
Half a second after one server stops, `pull` throws "too many pulls are unanswered".
The worker cannot avoid that: it has nothing left to wait on, and no call says how many are open.

Kind: crash
--control: no server is paused.
"""

import os
import signal
import time

import rig

WORKER = """
import os, time, numpy, nightjar
work = os.environ["WORK"]
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while not task.retired and (task.redo(task.step) or not os.path.exists(work + "/end")):
    try:
        pulled = task.pull([keys])
    except nightjar.Superseded:
        raise
    except nightjar.Error as error:
        with open(work + "/thrown", "w") as file:
            file.write(f"step {task.step}: {error}")
        raise
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
    time.sleep(0.03)
    if pulled.ready():
        values = pulled.wait()
    del pulled
task.finish()
"""

rig.begin(150)
shape = ["--workers", 1, "--servers", 3, "--staleness", 50]
job = rig.start_worker(rig.COUNTER, WORKER, *shape, "--out", "model", "--state", "state")


def trained():
    now = rig.status("--state", "state")
    return now and now["tasks"] and now["tasks"][0]["steps"] > 60 and now


server = rig.until(trained, 60, "training", every=0.3)["servers"][0]["pid"]
if os.path.exists("thrown"):
    rig.give_up("the machine is too busy: a pull threw before the pause")
if not rig.CONTROL:
    rig.signal_all([server], signal.SIGSTOP)
time.sleep(3)
rig.signal_all([server], signal.SIGCONT)
rig.write("end", "")
code, _ = rig.finish(job, 60)
if os.path.exists("thrown"):
    rig.conclude(True, f"a worker that held no pull could not start one: {open('thrown').read()}")
if code != 0:
    rig.give_up(f"the job exited {code}: {job.last}")
rig.conclude(False, "no pull threw, and the job ended")
