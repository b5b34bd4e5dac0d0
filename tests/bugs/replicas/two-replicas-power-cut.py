#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A job with two servers loses power, and one of its five machines stays away. It never goes on, though the other disk is whole.

--control: three servers. Needs root and etcd.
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
took = rig.seconds_until_all_advance(cluster.status, 70, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{servers} servers; the tasks {'stood still for 70 s' if took is None else f'went on after {took:.0f} s'}; status says {status['explanation']!r}",
)
