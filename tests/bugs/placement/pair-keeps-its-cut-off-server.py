#!/usr/bin/python3
"""A job has two servers and two replicas. One server's machine loses its links to all but the master's.

The master replaces the other, healthy server, so the cut one keeps the only copy. It then restarts
that successor for ever, and the job stands still beside machines that could have carried it.

Kind: hang
--control: the other server's machine is cut off.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 4, worker)
shape = "--workers 2 --servers 2 --replicas 2 --agents 6".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=100) or rig.give_up("the job did not start")
servers = rig.until(cluster.status, 40, "status")["servers"]
far = cluster.box_at(servers[0 if rig.CONTROL else 1]["host"])
cluster.cut([pair for box in cluster.boxes[1:] for pair in ((far, box), (box, far))])
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 60, by=100)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    took is None,
    f"the tasks {'stood still for 60 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(status)}; {status['explanation']!r}",
)
