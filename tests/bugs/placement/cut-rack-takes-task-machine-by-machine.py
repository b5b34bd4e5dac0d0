#!/usr/bin/python3
"""Ten idle machines reach the master, but not the servers, as behind a wrong firewall rule. A `deep` job
loses one worker's machine. The master tries the task on each of the ten in turn, for 9 s each, before it
uses the machine that is known to work. Every task stands still for 92 s, and for longer with more of them.

Kind: hang
--control: no link is cut.
"""

import time

import rig

folder = rig.begin(200)
rig.nights(4, rows=50000)
roles = ["master"] + ["server"] * 3 + ["worker"] * 12
cluster = rig.Machines(folder, roles, agent_options=("--cores", 2), boot=False)
servers, rack = cluster.boxes[1:4], cluster.boxes[6:]
for box in cluster.boxes[:6]:
    box.boot()
data = ["--data", folder / "gen/train", "--eval", folder / "gen/test", "--format", "criteo"]
shape = ["--workers", 2, "--threads", 2, "--servers", 3, "--agents", 6]
cluster.start(
    "train", *data, "--model", "deep", "--epochs", 1000, *shape, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 10 and s,
    50,
    "steps",
    0.2,
)
for box in rack:
    box.boot()
time.sleep(5)
if not rig.CONTROL:
    cluster.cut([(box, server) for box in rack for server in servers])
cluster.box_at(status["tasks"][0]["host"]).crash()
time.sleep(1)

took = rig.seconds_until_all_advance(cluster.status, 120, by=20)
now = rig.until(cluster.status, 20, "the status")
tried = [
    f"{e['host']} at {e['seconds']:.0f} s" for e in now["timeline"] if e["cause"] == "unreachable"
]
rig.conclude(
    took is None or took > 30,
    f"the tasks stood still for {'over 120' if took is None else round(took)} s; unreachable: {tried}",
)
