#!/usr/bin/python3
"""Two of three servers' machines are lost. One other machine may run servers, but a worker has its memory.
That worker would fit on a machine that has only the worker role. The master never moves it, so the shards keep
one replica and the job stands still for good.

Kind: hang
--control: the fourth machine may run only servers, so both workers are on the other from the start.
"""

import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
roles = ["master,worker"] + ["server"] * 3 + ["server" if rig.CONTROL else "server,worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
cluster.start("run", toml, "--workers", 2, "--servers", 3, "--agents", 5, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 50) or rig.give_up("the job did not start")
status = rig.until(cluster.status, 10, "status")
if not rig.CONTROL and cluster.boxes[-1].ip not in [task["host"] for task in status["tasks"]]:
    rig.give_up("no worker went to the machine with both roles")
for server in status["servers"][:2]:
    cluster.box_at(server["host"]).crash()
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 60, by=20)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the tasks {'stood still for 60 s' if took is None else 'went on'}; "
    f"replicas in sync: {[len(s['in_sync']) for s in status['shards']]}: {status['explanation']!r}",
)
