#!/usr/bin/python3
"""Eight servers start on seven machines in two zones, with just enough memory. A shard gets all three replicas in one zone.

The ring aabaabab would fit. --control: the machines have memory to spare. Needs root, for private namespaces.
"""

import sys

import rig

folder, memory = rig.begin(150), "82MiB" if "--control" in sys.argv else "12MiB"
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 2_796_202\n')  # 10 MiB a server.
cluster = rig.Machines(folder, ["server"] * 7 + ["master,worker"], worker, boot=False)
zone = {box.ip: "ab"[i % 2] for i, box in enumerate(cluster.boxes[:7])}
for box in cluster.boxes:
    if box.ip in zone:
        box.words[2:2] = [
            "--domain",
            zone[box.ip],
            "--memory",
            "22MiB" if box is cluster.boxes[0] else memory,
        ]
    box.boot()
cluster.start("run", toml, "--workers", 1, "--servers", 8, "--agents", 8, "--out", folder / "model")
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
status = cluster.status() or rig.give_up("no status")
ring = "".join(zone[server["host"]] for server in status["servers"])
confined = [
    shard["id"] for shard in status["shards"] if len({ring[i] for i in shard["in_sync"]}) == 1
]
rig.conclude(confined, f"the ring's zones are {ring}; shards in one zone: {confined}")
