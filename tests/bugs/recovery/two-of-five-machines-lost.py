#!/usr/bin/python3
"""Five servers on five machines. Two machines are lost, one after the other. The job stands still for good beside three healthy machines.

--control: the same machines and losses with three servers. Needs root and etcd.
"""

import sys
import time

import rig

patience = 340 if "--wait" in sys.argv else 70
folder, servers = rig.begin(patience + 100), 3 if "--control" in sys.argv else 5
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 5, worker)
job = cluster.start(
    "run", toml, "--workers", 3, "--servers", servers, "--agents", 5, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40
) or rig.give_up("the job did not start")
first, second = (cluster.box_at(server["host"]) for server in status["servers"][:2])
first.crash()
rig.seconds_until_all_advance(cluster.status, 40, by=300) or rig.give_up(
    "the job did not survive the first loss"
)
second.crash()
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, patience, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{servers} servers, 3 of 5 machines left; the tasks {f'stood still for {patience} s' if took is None else f'had gone on by {took + 2:.0f} s'}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
