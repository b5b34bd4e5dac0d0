#!/usr/bin/python3
"""A worker's machine reboots, and the first worker there crashes once, as when a mount comes late.

The master ends a healthy server to give the task its room, though a second start in place would work.
Every shard then goes on with two replicas, beside the idle machine.

Kind: degraded
--control: the worker does not crash. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
fault = f'import os\nif os.path.exists(p := "{folder}/crash"): os.unlink(p); raise SystemExit(1)'
rig.write("worker.py", fault + (folder / "worker.py").read_text())
roles = ["master"] + ["server"] * 2 + ["server,worker", "worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=50) or rig.give_up("the job did not start")
cluster.boxes[-1].crash()
if not rig.CONTROL:
    rig.write("crash", "")
cluster.boxes[-1].boot()
time.sleep(75)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    status["degraded_shards"] > 0,
    f"{status['degraded_shards']} shards are degraded; replaced: {rig.replacements(status)}",
)
