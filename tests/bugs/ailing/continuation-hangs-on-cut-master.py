#!/usr/bin/python3
"""A job with --out on S3 has a save point. Its master's machine loses its route to the storage, and the
three machines of its servers are lost and replaced. The continuation must start once another machine
may run the master. Its first master used to wait for the save point's manifest for ever.

--control: the route stays up.
"""

import os
import signal

import rig
from rig import chains

rig.begin(260)
rig.apply_brake()
storage, port = rig.S3(), rig.free_port()
listen = f"TCP-LISTEN:{port},bind=127.0.0.1,fork,reuseaddr"
route = rig.spawn(["socat", listen, "TCP:" + storage.url.removeprefix("http://")])
store = rig.Etcd().url
words = ["agent", "--store", store, "--state", rig.path("hub"), "--cores", 2, "--roles", "master"]
rig.spawn([rig.NIGHTJAR, *words], {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"})
rig.agent(store, "workers", "--roles", "worker")
ring = [rig.agent(store, f"old{number}", "--roles", "server") for number in range(3)]
options = ["--store", store, "--agents", 5, "--workers", 2, "--step-rows", 20]
options += ["--save-every", "1s", "--give-up-after", "10s"]
job = rig.start("train", *chains.write_night(300_000), "--out", "s3://bucket/model", *options)
chains.await_training(store, "a save point", lambda now: now["save_point"])

if not rig.CONTROL:
    os.killpg(route.pid, signal.SIGKILL)
for machine in ring:
    chains.power_off(machine)
for number in range(3):
    rig.agent(store, f"new{number}", "--roles", "server")
rig.wait_for(lambda: chains.last_continuation(job), 70, 0.2)
for number in range(2):
    rig.agent(store, f"sound{number}", "--roles", "master")


def goes_on():
    now = chains.status(store)
    return job.code is not None or (now.get("continues") and now["state"] == "running")


if rig.wait_for(goes_on, 60, 0.5):
    rig.conclude(False, f"the job did not hang: {job.last}")
rig.conclude(True, f"60 s after two sound machines for the master came, train says: {job.last}")
