#!/usr/bin/python3
"""Two of four servers' disks take 4 s for each write, as in two-slow-disks.py, and then one worker is killed.
No task may stand still for LIMIT seconds.

--control: the disks stay quick. Needs root and etcd.
"""

import os
import signal
import sys
import time

import rig

LIMIT = 33
CEILING = 60  # A longer stall is a new fault, which must not pass for the known one.

folder, control = rig.begin(170), "--control" in sys.argv
job, worker = rig.ticking_job(folder)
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
for box in [] if control else cluster.boxes[1:3]:
    (folder / f"orders-{box.name}/seconds-per-write").write_text("4")
time.sleep(10)
status = cluster.status() or rig.give_up("no status")
rig.signal_all([status["tasks"][0]["pid"]], signal.SIGKILL)
# Steps that were in flight at the kill may still land, so the stall is timed from the latest gain.
began, longest, moved = rig.clock(), 0, {}
while longest < CEILING and min([rig.clock(), *(at for _, at in moved.values())]) < began + 25:
    if status := cluster.status():
        for task, steps in enumerate(rig.steps_of(status)):
            if steps > moved.get(task, (-1, 0))[0]:
                moved[task] = steps, rig.clock()
        longest = max(longest, *(rig.clock() - at for _, at in moved.values()))
    time.sleep(0.3)
if not control and longest < 4:
    rig.give_up("no task waited for one slow write; is libbad_disk.so built?")
if longest >= CEILING:
    rig.give_up(f"a task stood still for {CEILING} s, which is worse than the known bug")
rig.conclude(
    longest >= LIMIT, f"the longest stall was {longest:.0f} s; replaced: {rig.replacements(status)}"
)
