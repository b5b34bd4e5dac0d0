#!/usr/bin/python3
# Open in some runs: the stall lasts 25 to 30 s, against a limit of 30.
"""Two of four servers' disks take 4 s for each write, for 70 s, and steps are 400 KB for each shard.
No task may stand still for 30 s, and the servers must stay, since no machine is free.

--control: the steps are tiny. Needs root and etcd.
"""

import os
import sys
import time

import rig

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("mount", "-t", "tmpfs", "disks", folder)
job, worker = rig.ticking_job(folder)
rows = 8 if control else 2000
job.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 2000\nwidth = 100\n')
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
# A stall that is under way at the end is followed until it ends or breaks the promise.
while longest < 30 and min([rig.clock(), *(at for _, at in moved.values())]) < began + 70:
    if status := cluster.status():
        for task, steps in enumerate(rig.steps_of(status)):
            if steps > moved.get(task, (-1, 0))[0]:
                moved[task] = steps, rig.clock()
        longest = max(longest, *(rig.clock() - at for _, at in moved.values()))
    time.sleep(0.3)
if not control and longest < 4:
    rig.give_up("no task waited for one slow write; is libbad_disk.so built?")
rig.conclude(
    longest >= 30 or bool(rig.replacements(status)),
    f"the longest stall was {longest:.0f} s; replaced: {rig.replacements(status)}",
)
