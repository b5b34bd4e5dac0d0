#!/usr/bin/python3
"""On a shared cluster, a resized job must be lent the machines that it needs.

Eight machines run servers, and two jobs of three servers each share them, so each job is lent four.
The job with the higher priority is resized to five servers, and the other must give up the machine on
which it runs nothing. In the control, the other job is not started.
"""

import time

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 4, "--roles", "master,worker", prefix="hub")
rig.agents(store, 8, "--roles", "server", prefix="machine")
night = chains.write_night(400_000)
options = [*night, "--store", store, "--workers", 2, "--servers", 3, "--step-rows", 20]
rig.start("train", *options, "--out", "urgent", "--priority", 9)
urgent = chains.await_training(store)["job"]
if not rig.CONTROL:
    rig.start("train", *options, "--out", "other")
    chains.await_training(store, "the other job", lambda now: now["job"] != urgent)
time.sleep(5)

resize = rig.attempt("resize", urgent, "--store", store, "--servers", 5, seconds=60)
if resize.code is not None:
    rig.conclude(
        resize.code, f"resize exited {resize.code}: {rig.last_line(resize.out or resize.err)}"
    )
wish = chains.status(store, urgent).get("resize")
lent = sum(a["job"] == urgent and a["roles"] == ["server"] for a in rig.ask("agents", store))
rig.conclude(
    True, f"resize has not returned in 60 s. Status has {wish}; the job is lent {lent} of 8"
)
