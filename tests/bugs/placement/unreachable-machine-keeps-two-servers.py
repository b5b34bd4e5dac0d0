#!/usr/bin/python3
"""Six servers run on four machines, and the workers on a fifth. One link is cut: that from the workers'
machine to a machine with two servers. The master blames the workers, and restarts them in the same place
every 9 s, for ever. The job stands still, though the other three machines could run all the servers.

Kind: hang
--control: the job has four servers, so that machine has one. The server is then moved, in about 10 s.
"""

import time

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 4, worker)
servers = 4 if rig.CONTROL else 6
job = cluster.start(
    "run", toml, "--workers", 3, "--servers", servers, "--agents", 6, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50, "steps"
)
hosts = [server["host"] for server in status["servers"]]
far, workers = cluster.box_at(max(hosts, key=hosts.count)), cluster.boxes[1]
cluster.cut([(far, workers), (workers, far)])
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 90, by=20)
status = cluster.status() or rig.give_up("no status")
replaced = [entry["role"] for entry in status["timeline"]]
rig.conclude(
    took is None,
    f"servers behind the cut: {hosts.count(far.ip)}; the tasks "
    f"{'stood still for 90 s' if took is None else f'had gone on by {took + 2:.0f} s'}; replaced: "
    f"{replaced.count('worker')} workers, {replaced.count('server')} servers; {status['explanation']!r}",
)
