#!/usr/bin/python3
"""The master's machine and one other are cut off from the other six, which hold every replica. All eight still reach etcd.

The master is never replaced, so the job stands still. With --wait the script sees it fail after five minutes.
--control: the master's machine is cut off alone. Needs root, etcd and nft.
"""

import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 90
folder, control = rig.begin(patience + 80), "--control" in sys.argv
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 8, worker)
job = cluster.start(
    "run", toml, "--workers", 4, "--servers", 3, "--agents", 8, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40
) or rig.give_up("the job did not start")
master, servers = (
    cluster.box_at(status["master"]["host"]),
    [cluster.box_at(s["host"]) for s in status["servers"]],
)
workers = [cluster.box_at(t["host"]) for t in status["tasks"]]
spare = [box for box in cluster.boxes if box is not master and box not in servers]
few = [master] + ([] if control else [next((box for box in spare if box in workers), spare[0])])
many = [box for box in cluster.boxes if box not in few]
cluster.cut([(a, b) for a in few for b in many] + [(b, a) for a in few for b in many])
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, patience, by=100)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{len(few)} of 8 machines cut off; the tasks {f'stood still for {patience} s' if took is None else f'had gone on by {took + 2:.0f} s'}; "
    f"master attempt {status['master']['attempt']}; job {status['state']}: {status['explanation']!r}",
)
