#!/usr/bin/python3
"""As task-moved-for-spare-hangs.py, but the master's machine reboots just after the move.

Its successor does not know why the task moved. It starts it again in the same place, with ten minutes.

Kind: hang
--control: the master lives. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
fault = 'import os, time\nif "BAD" in os.environ: time.sleep(9999)'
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
late.env = {"BAD": "1"}
late.boot()
rig.until(lambda: "worker 0 moved" in rig.replacements(cluster.status()), 40, "the move", 0.5)
time.sleep(2)
if not rig.CONTROL:
    first[0].crash()
    first[0].boot()
took = rig.seconds_until_all_advance(cluster.status, 70, by=100)
rig.conclude(
    took is None,
    f"the task {'stood still for 70 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(cluster.status())}",
)
