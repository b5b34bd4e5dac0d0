#!/usr/bin/python3
"""Nine servers start on nine machines that each have room for one: six in zone a, which may also run
workers, and three in zone b. That is one machine of zone b for each ring, and `train` chooses small rings
because it is. But the first ring takes two, so the last has all its replicas in zone a, and stays so. Zone a
is then preempted, and comes back with empty disks. The job has lost whole shards.

Kind: loss
--control: zone b's machines have room for two servers each.
"""

import shutil
import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 3_145_728\n')  # 10 MiB a server.
roles = ["master,worker"] + ["server"] * 3 + ["server,worker"] * 6
cluster = rig.Machines(folder, roles, worker, boot=False)
zone = {box.ip: "b" if i < 3 else "a" for i, box in enumerate(cluster.boxes[1:])}
for box in cluster.boxes:
    if zone.get(box.ip) == "a":
        box.words[2:2] = ["--domain", "a", "--memory", "12MiB"]
    elif box.ip in zone:
        memory = "22MiB" if rig.CONTROL else "12MiB"
        box.words[2:2] = ["--domain", "b", "--memory", memory]
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 1, "--servers", 9, "--agents", 10, "--out", folder / "model"
)
rig.seconds_until_all_advance(cluster.status, 60) or rig.give_up("the job did not start")


def layout():
    status = rig.until(cluster.status, 20, "status")
    zones = "".join(zone.get(server["host"], "-") for server in status["servers"])
    return zones, [s["id"] for s in status["shards"] if {zones[i] for i in s["in_sync"]} == {"a"}]


rig.wait_for(lambda: not layout()[1], 20, 1)
zones, confined = layout()
preempted = [box for box in cluster.boxes if zone.get(box.ip) == "a"]
for box in preempted:
    box.crash()
time.sleep(3)
for box in preempted:
    shutil.rmtree(box.state)
    box.boot()
took = rig.seconds_until_all_advance(cluster.status, 45, by=20)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the servers' zones were {zones}; shards only in zone a: {confined}; with zone a replaced, the "
    f"tasks {'stood still' if took is None else 'went on'}: {status['state']}, {status['explanation']!r}",
)
