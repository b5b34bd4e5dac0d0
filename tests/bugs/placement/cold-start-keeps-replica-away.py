#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A job trains on with two replicas after a loss. A sound machine joins, where a worker's first start
takes 35 s, as it fills a cache.

The master moves the task there, cuts that start short, blames the machine and ends the third replica
again, for five minutes.

Kind: degraded
--control: the new machine's cache is warm. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
fault = """import os, time
if "COLD" in os.environ and not os.path.exists(cache := os.environ["WORK"] + "/cache"):
    time.sleep(35)
    open(cache, "w")"""
rig.write("worker.py", fault + (folder / "worker.py").read_text())
roles = ["master"] + ["server"] * 3 + ["server,worker", "worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
*first, late = cluster.boxes
for box in first:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
first[1].crash()
rig.seconds_until_all_advance(cluster.status, 60, by=100) or rig.give_up("it did not go on")
late.env = {} if rig.CONTROL else {"COLD": "1"}
late.boot()
rig.until(lambda: "worker 0 moved" in rig.replacements(cluster.status()), 40, "the move", 0.5)
time.sleep(2)
rig.seconds_until_all_advance(cluster.status, 90, by=100) or rig.give_up("the task stood still")
time.sleep(15)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    status["degraded_shards"] > 0,
    f"{status['degraded_shards']} shards are degraded; replaced: {rig.replacements(status)}",
)
