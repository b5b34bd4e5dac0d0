#!/usr/bin/python3
"""A save point takes 16 s. All machines for servers get 26 s of notice just as a routine one has begun.

The notice leaves time for one save point, so a continuation must lack no step (liveness.md, Draining).
In the control the notice comes when the routine save point is complete.
"""

import threading
import time

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
storage, uploads, is_slow = rig.S3(), threading.Event(), True


def upload_slowly(request, serve):
    if request.command == "PUT" and "-part.snapshot" in request.path and is_slow:
        uploads.set()
        time.sleep(16)
    return serve()


storage.hook = upload_slowly
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3, "--roles", "server", "--drain-seconds", 26, prefix="machine")
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20]
options += ["--save-every", "3s", "--give-up-after", "10s", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(400_000), *options)
rig.until(uploads.is_set, 60, "the first upload")
if rig.CONTROL:
    chains.await_training(store, "the first save point", lambda now: now["save_point"])
for machine in machines:
    machine.terminate()
for machine in machines:
    machine.wait(40)
is_slow = False
for n in range(3):
    rig.agent(store, f"successor{n}", "--roles", "server")
said = rig.until(lambda: chains.last_continuation(job), 90, "the continuation")
rig.conclude(chains.rows_trained_again(job) > 0, said)
