#!/usr/bin/python3
"""A job with two servers loses power, and one of its five machines stays away. It may wait for that machine, but
must not fail, and must go on within 30 s of its return, with every saved step. A limit: see docs/reference/limits.md.

--control: three servers, and the machine never returns. Needs root and etcd.
"""

import signal
import sys

import rig

folder, servers = rig.begin(170), 3 if "--control" in sys.argv else 2
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 5, worker)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", servers, "--agents", 5, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40
) or rig.give_up("the job did not start")
away = cluster.box_at(status["servers"][0]["host"])
rig.signal_all([pid for box in cluster.boxes for pid in box.pids()], signal.SIGSTOP)
for box in cluster.boxes:
    box.crash()
for box in cluster.boxes:
    if box is not away:
        box.boot()
saved = rig.steps_of(status)
took = rig.seconds_until_all_advance(cluster.status, 70 if servers == 3 else 40, by=60)
waited = took is None and servers == 2
if waited:
    away.boot()
    took = rig.seconds_until_all_advance(cluster.status, 30)
status = cluster.status() or rig.give_up("no status")
lost_steps = any(now < before for now, before in zip(rig.steps_of(status), saved, strict=True))
rig.conclude(
    took is None or lost_steps,
    f"{servers} servers; waited for the machine: {waited}; seconds until the tasks went on: {took}; "
    f"steps from {saved} to {rig.steps_of(status)}; status says {status['explanation']!r}",
)
