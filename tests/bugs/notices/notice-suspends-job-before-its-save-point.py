#!/usr/bin/python3
"""Two jobs share six spot machines for servers, and all six get notice. A suspension would free no
machine that stays, so each job must be left to make its last save point. Storage needs 2 s for a
part.

--control: there is no other job. Needs etcd.
"""

import signal
import time

import rig
from rig import chains

folder = rig.begin(200)
storage, store = rig.S3(), rig.Etcd().url
file, worker = rig.ticking_job(folder)
rig.agents(store, 4, "--roles", "master,worker", "--spares", 0, "--", *worker, prefix="hub")
pool = rig.agents(store, 6, "--roles", "server", "--drain-seconds", 12, prefix="spot")
words = ["run", file, "--store", store, "--workers", 1, "--servers", 3, "--give-up-after", "10s"]


def await_steps(other=None):
    def steps():
        jobs = [each["job"] for each in rig.ask("jobs", store) or [] if each["job"] != other]
        now = jobs and chains.status(store, jobs[0])
        return now and now["tasks"] and rig.steps_of(now)[0] > 150 and now

    return rig.until(steps, 60, "training", every=0.3)


def slowly(request, serve):
    if request.command == "PUT" and "-part.snapshot" in request.path:
        time.sleep(2)
    return serve()


storage.hook, urgent = slowly, None
if not rig.CONTROL:
    rig.start(*words, "--out", "urgent", "--priority", 5)
    urgent = await_steps()["job"]
night = rig.start(*words, "--out", "s3://bucket/night")
before = await_steps(urgent)
rig.signal_all([agent.pid for agent in pool], signal.SIGTERM)
time.sleep(8)
state = next(each["state"] for each in rig.ask("jobs", store) if each["job"] == before["job"])
for agent in pool:
    agent.wait()
rig.agents(store, 6, "--roles", "server", prefix="new")
said = rig.until(lambda: chains.last_continuation(night), 90, "a continuation", every=0.3)
steps = rig.steps_of(before)[0]
rig.conclude(
    "from save point" not in said, f"{steps} steps were saved; under notice it was {state}. {said}"
)
