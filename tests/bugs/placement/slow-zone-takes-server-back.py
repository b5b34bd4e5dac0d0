#!/usr/bin/python3
"""A job runs in one zone, and four agents join in a zone behind a slow link. A server moves there and is found slow.
It must not go on from one of that zone's machines to the next, at a fraction of the job's speed.

--control: the link is quick. Needs root and etcd.
"""

import sys

import rig

folder = rig.begin(220)
toml, worker = rig.ticking_job(folder)
for file in (toml, folder / "worker.py"):
    file.write_text(file.read_text().replace("= 64", "= 20000").replace("(64", "(20000"))
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 7, worker, boot=False)
near, far = cluster.boxes[:5], cluster.boxes[5:]
for box in near:
    box.words[2:2] = ["--domain", "a"]
    box.boot()
size = ["--workers", 1, "--servers", 3, "--agents", 5]
cluster.start("run", toml, *size, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 60, by=30) or rig.give_up("the job did not start")
for box in far:
    if "--control" not in sys.argv:
        rate = ["tbf", "rate", "8mbit", "burst", "32kb", "latency", "200ms"]
        rig.call("tc", "qdisc", "add", "dev", f"p{box.number}", "root", *rate)
    box.words[2:2] = ["--domain", "b"]
    box.boot()


def causes():
    return [line.split()[-1] for line in rig.replacements(cluster.status())]


began = rig.clock()
again = rig.wait_for(lambda: causes().count("slow") >= 2, 130, 1)
steps = rig.steps_of(cluster.status())
rig.conclude(again, f"{steps} steps in {rig.clock() - began:.0f} s; replaced: {causes()}")
