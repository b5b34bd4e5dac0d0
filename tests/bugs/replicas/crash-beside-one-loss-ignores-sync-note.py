#!/usr/bin/python3
"""With two replicas, the machine of the master and one server is lost, and the other server is killed
a second later. Its agent runs on, and its successor reports the sync note that proves the disk whole.
So the job must go on without the lost disk.

--control: the other server is not killed.
"""

import signal
import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 45
folder = rig.begin(patience + 200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server"] * 2 + ["worker", "server"], worker, boot=False)
for box in cluster.boxes[:3]:
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 1, "--servers", 2, "--agents", 3, "--out", folder / "model"
)


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 20 and not now["degraded_shards"] and now
    )


before = rig.until(whole, 120, "steps", every=0.2)
cluster.boxes[3].boot()
gone = cluster.box_at(before["master"]["host"])
(killed,) = (server for server in before["servers"] if server["host"] != gone.ip)
rig.signal_all(gone.pids(), signal.SIGSTOP)
cluster.cut([(gone, box) for box in cluster.boxes])  # It loses power, and says no goodbye.
gone.crash()
time.sleep(1)
if not rig.CONTROL:
    rig.signal_all([killed["pid"]], signal.SIGKILL)

took = rig.seconds_until_all_advance(cluster.status, patience, by=50)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = rig.until(cluster.status, 40, "the status")
rig.conclude(
    took is None,
    f"the task {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
