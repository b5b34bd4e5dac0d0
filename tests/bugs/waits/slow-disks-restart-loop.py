#!/usr/bin/python3
"""Two of four servers' disks take 4 s for each write, for 70 s, and steps are 2 MB for each shard.
No machine is free, and those disks still work, so nothing may be restarted. Once they are quick again,
all tasks must go on within 30 s, and every shard must then be whole within 30 s.

--control: the steps are tiny. Needs root and etcd.
"""

import os
import sys
import time

import rig

folder, control = rig.begin(260), "--control" in sys.argv
rig.call("mount", "-t", "tmpfs", "disks", folder)
job, worker = rig.ticking_job(folder)
rows = 8 if control else 10000
job.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 10000\nwidth = 100\n')
(folder / "worker.py").write_text(f"""
import time, numpy as np, nightjar
task = nightjar.join()
few, many = (task.route(0, np.arange(n, dtype=np.uint64)) for n in (8, {rows}))
values = np.random.default_rng(task.id).integers(1 << 30, 1 << 40, ({rows}, 100))
while True:
    task.pull([few]).wait()
    time.sleep(0.05)
    task.push(many, values)
    task.commit()
""")
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 4, worker, boot=False)
for box in cluster.boxes:
    (folder / f"orders-{box.name}").mkdir()
    box.env = {
        "LD_PRELOAD": os.path.join(rig.BUILD, "libbad_disk.so"),
        "NIGHTJAR_BAD_DISK": str(folder / f"orders-{box.name}"),
    }
    box.boot()
cluster.start("run", job, "--agents", 5, "--servers", 4, "--workers", 3, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 60) or rig.give_up("the job did not start")
for box in cluster.boxes[1:3]:
    (folder / f"orders-{box.name}/seconds-per-write").write_text("4")
began, longest, moved = rig.clock(), 0, {}
while rig.clock() < began + 70:
    if status := cluster.status():
        for task, steps in enumerate(rig.steps_of(status)):
            if steps > moved.get(task, (-1, 0))[0]:
                moved[task] = steps, rig.clock()
        longest = max(longest, *(rig.clock() - at for _, at in moved.values()))
    time.sleep(0.3)
if not control and longest < 4:
    rig.give_up("no task waited for one slow write; is libbad_disk.so built?")
for box in cluster.boxes[1:3]:
    (folder / f"orders-{box.name}/seconds-per-write").unlink()
took = rig.seconds_until_all_advance(cluster.status, 30)
whole = rig.wait_for(lambda: (s := cluster.status()) and not s["degraded_shards"], 30, 0.5)
status = cluster.status() or rig.give_up("no status")
restarted = {(e["role"], e["id"]) for e in status["timeline"] if e["cause"] != "moved"}
rig.conclude(
    took is None or not whole or bool(restarted),
    f"the longest stall was {longest:.0f} s; seconds until the tasks went on afterwards: {took}; "
    f"whole: {bool(whole)}; replaced: {rig.replacements(status)}",
)
