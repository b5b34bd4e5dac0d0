#!/usr/bin/python3
"""A custom job with --init m --out m and no --data goes into its model twice, with exit code 0.

No command follows the job. Its agents die just as its model is published, and return after its deadline.
No command has told of its success, yet the same command starts a new job on top of its result.

--control: the agents return before the deadline.
"""

import json
import os
import threading
import time

import rig

WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(64))
end = os.environ["WORK"] + "/end"
while not task.retired and (task.redo(task.step) or task.step < 5 or not os.path.exists(end)):
    task.push(keys, np.full(64, int(task.step < 5)))
    task.wait_until_saved(task.commit())
    open(os.environ["WORK"] + "/saved", "w").close()
    time.sleep(0.03)
task.finish()
"""
DEADLINE = 20
MODEL = "s3://bucket/m"
published, may_reply = threading.Event(), threading.Event()


def reply_late(request, serve):
    reply = serve()
    is_report = request.command == "PUT" and request.path.endswith("/m/report.json")
    if is_report and "model" in json.loads(request.body):
        published.set()
        may_reply.wait()
    return reply


def case():
    rig.allow_commands(150)
    rig.S3().hook = reply_late
    rig.write("worker.py", WORKER)
    rig.write("job.toml", rig.COUNTER)
    store = rig.Etcd().url
    program = ["--", "/usr/bin/python3", rig.path("worker.py")]
    agents = rig.agents(store, 3, *program)
    night = ["run", "job.toml", "--store", store, "--init", MODEL, "--out", MODEL, "--workers", 1]
    command = rig.start(*night)
    rig.until(lambda: os.path.exists("saved"), 150, "the first step")
    rig.stop(command)
    rig.write("end", "")
    rig.until(published.is_set, 150, "the publication")
    for agent in agents:
        agent.kill()
    # The deadline is set only now, so that a slow machine cannot miss the publication.
    command = rig.start(*night, "--deadline", "1h" if rig.CONTROL else f"{DEADLINE}s")
    rig.until(lambda: command.err, 150, "the command")
    if rig.stop(command) != 130:
        raise rig.CannotJudge(command.last)
    time.sleep(0 if rig.CONTROL else DEADLINE)
    may_reply.set()
    for n in range(3):
        rig.agent(store, f"agent{n}", *program)
    rig.until(lambda: rig.ask("jobs", store) == [], 150, "the job's end", every=0.2)
    rig.must(*night)
    count = rig.counts(MODEL)[1]
    return count != 5, f"the night adds 5 to each row, and the model has {count}"


rig.main(case)
