#!/usr/bin/python3
"""A ring has notice, and the job has paused and made its last save point. Storage takes 4 s for a
part. The master is replaced 4 s before the notice ends, as when its own machine goes a little sooner.

The pause must last, so that the continuation lacks no step. In the control the master stays.
"""

import signal
import time
from pathlib import Path

import rig
from rig import chains
from rig.machines import family

rig.begin(300)
rig.apply_brake()
storage, store = rig.S3(), rig.Etcd().url


def slowly(request, serve):
    time.sleep(
        4
        if request.command == "PUT" and "-save" in request.path and "-shard" in request.path
        else 0
    )
    return serve()


storage.hook = slowly
(hub,) = rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
ring = rig.agents(store, 3, "--roles", "server", "--drain-seconds", 20)
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20]
options += ["--give-up-after", "10s", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(150_000), *options)
chains.await_training(store)
rig.signal_all([agent.pid for agent in ring], signal.SIGTERM)
ends = rig.clock() + 20
paused = chains.await_training(store, "the last save point", lambda now: now["save_point"], 14)
time.sleep(max(0, ends - 4 - rig.clock()))
if not rig.CONTROL:
    is_master = lambda pid: b"\0master\0" in Path(f"/proc/{pid}/cmdline").read_bytes()  # noqa: E731
    rig.signal_all(list(filter(is_master, family(hub.pid))), signal.SIGKILL)
for agent in ring:
    agent.wait(30)
rig.agents(store, 3, "--roles", "server", prefix="successor")
rig.until(lambda: chains.last_continuation(job), 90, "the continuation")
again = chains.rows_trained_again(job)
rig.conclude(
    again > 0,
    f"the job had paused with {paused['save_point']['rows']} rows saved, and {again} later rows are "
    f"trained again: {chains.last_continuation(job)}",
)
