#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG: a continuation never starts if its master's machine alone cannot reach the storage.

A job with --out on S3 has a save point. Its master's machine loses its route to the storage, and the
three machines of its servers are lost and replaced. The job gives up, as it should. The continuation's
master then starts on the same machine, and waits for the save point's manifest for ever. It keeps its
claim, so no other machine gets a turn, although every other one can reach the storage. `status` finds
no master, and `train` says that "the agents have yet to start the master". In the control the route
stays up. With three machines that may run the master, the election chose the cut one too. Here the
sound ones come later only so that it always does.

It breaks docs/reference/save-points.md: "A master or server that cannot read its save point is
replaced. If none can, the job fails". A server in this state is replaced within seconds, and so is a
master that storage refuses. The earlier job stops waiting for storage after 45 s precisely because
"the fault may lie with this machine alone". A resize starts its new master in the same way.

The cause: MasterSeat::TakeOver in src/cli/roles/master_seat.cc reads the manifest under Retry, which
repeats an Unavailable call without a limit. Heartbeat::Poll in src/cluster/agent/heartbeat.cc beats
all the while for a master that has not loaded, so Election::ShouldClaim never fires.

The cure that I would try is to let such a master end after some seconds without an answer, so that
another machine is elected, and not to count that as a crash while no machine has had an answer.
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
