#!/usr/bin/python3
"""A job loses all three machines of its shards, and gives them up after 10 s. Its continuation takes 12 s
more to load the save point from slow storage. The report's `longest_stall_seconds` must cover both.

--control: storage is quick. Needs root and etcd.
"""

import json
import signal
import time

import rig
from rig.steady_jobs import await_saved, longest_gap, steady_job

folder = rig.begin(200)
worker, words = steady_job(rows=150_000)
storage, asked = rig.S3(), []


def slow_parts(request, serve):
    if request.command == "GET" and "-part.snapshot" in request.path and not rig.CONTROL:
        asked.append(rig.clock())
        time.sleep(max(0, asked[0] + 12 - rig.clock()))
    return serve()


storage.hook = slow_parts
store = rig.Etcd().url
rig.agent(store, "head", "--roles", "master,worker", "--", *worker)
ring = [rig.agent(store, f"first{n}", "--roles", "server") for n in range(3)]
options = ["--servers", 3, "--agents", 4, "--give-up-after", "10s", "--save-every", "2s"]
job = rig.start(*words, *options, "--store", store, "--out", "s3://bucket/model", "--json")
await_saved(200)
(rig.ask("status", store) or {}).get("save_point") or rig.give_up("no save point was made")
pids = [pid for agent in ring for pid in rig.machines.family(agent.pid)]
for number in signal.SIGSTOP, signal.SIGKILL:
    rig.signal_all(pids, number)
for n in range(3):
    rig.agent(store, f"second{n}", "--roles", "server")
time.sleep(1)
await_saved(100, 90)
rig.write("end", "")
job.wait(90) == 0 or rig.give_up(f"the job exited {job.code}: {job.last}")
said, stood = json.loads(job.out)["longest_stall_seconds"], longest_gap()
rig.conclude(
    said < stood - 6, f"no step was saved for {stood:.1f} s, and the report says {said:.1f}"
)
