#!/usr/bin/python3
"""A job runs well in one zone. An agent joins in a second zone, which the master and the servers reach, but not the one
machine with workers. A server is moved there for safety and stays, and the job stands still.

--control: the new agent is in the first zone. Needs root and etcd.
"""

import sys
import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 4, worker, boot=False)
*first, late = cluster.boxes
for box in first:
    box.words[2:2] = ["--domain", "a"]
    box.boot()
size = ["--workers", 1, "--servers", 3, "--agents", 5]
job = cluster.start("run", toml, *size, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 60, by=30) or rig.give_up("the job did not start")
cluster.cut([(first[1], late), (late, first[1])])
late.words[2:2] = ["--domain", "a" if "--control" in sys.argv else "b"]
late.boot()
time.sleep(15)
went_on = rig.seconds_until_all_advance(cluster.status, 60, by=30) is not None
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    not went_on,
    f"the job {'went on' if went_on else 'stood still for 60 s'}; "
    f"it is {status['state']}: {status['explanation']!r}; replaced: {rig.replacements(status)}",
)
