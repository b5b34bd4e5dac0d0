#!/usr/bin/python3
"""The workers' machines cannot reach the rack in which a job's three servers start. Three idle machines
that everyone reaches could run them. The master restarts the workers for ever, and never moves a server.

Kind: hang
--control: the link is cut once the job trains. The servers are then moved.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["worker"] * 2 + ["server"] * 6, worker, boot=False)
workers, rack, idle = cluster.boxes[1:3], cluster.boxes[3:6], cluster.boxes[6:]


def cut():
    cluster.cut([pair for a in workers for b in rack for pair in ((a, b), (b, a))])


if not rig.CONTROL:
    cut()
for box in cluster.boxes[:6]:
    box.boot()
cluster.start("run", toml, "--workers", 2, "--servers", 3, "--agents", 6, "--out", folder / "model")
rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and all(t.get("pid") for t in s["tasks"]),
    100,
    "the workers",
    every=0.5,
)
for box in idle:
    box.boot()
if rig.CONTROL:
    rig.seconds_until_all_advance(cluster.status, 60, by=100) or rig.give_up("no training")
    cut()
took = rig.seconds_until_all_advance(cluster.status, 60, by=100)
status = rig.until(cluster.status, 40, "status")
replaced = [entry["role"] for entry in status["timeline"]]
rig.conclude(
    took is None,
    f"the tasks {'stood still for 60 s' if took is None else f'had gone on by {took:.0f} s'}; "
    f"replaced: {replaced.count('worker')} workers, {replaced.count('server')} servers; "
    f"{status['explanation']!r}",
)
