#!/usr/bin/python3
"""A job trains on with two replicas after a loss. A machine joins on which workers are killed as they start, as for lack of memory.

The master moves the healthy worker there, and gives its room to the third replica. Unless it takes that
room back, the task is started in the same place again and again, and the job stands still.

Kind: hang
--control: the new machine is sound. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
fault = 'import os, time\nif "BAD" in os.environ: os.kill(os.getpid(), 9)'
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
late.env = {} if rig.CONTROL else {"BAD": "1"}
late.boot()
rig.wait_for(lambda: "worker 0 moved" in rig.replacements(cluster.status()), 20)
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 60, by=100)
rig.conclude(
    took is None,
    f"the task {'stood still for 60 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(cluster.status())[:6]}",
)
