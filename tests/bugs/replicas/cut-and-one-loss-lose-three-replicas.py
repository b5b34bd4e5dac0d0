#!/usr/bin/python3
"""With the default three replicas, the servers are cut off from each other for under 2 s, and the third's
machine is lost as the master ends the first. The master then ends the second too, which is healthy and the
last live replica. The links are back at once, and two disks are whole. The job waits five minutes and fails.

Kind: loss
--control: the machine is lost after the links are mended and the shards are whole again.
"""

import os
import signal
import sys
import time

import rig

patience = 360 if "--wait" in sys.argv else 45
folder = rig.begin(patience + 130)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["worker"] * 3 + ["server"] * 4, worker)
job = cluster.start(
    "run", toml, "--workers", 3, "--servers", 3, "--agents", 7, "--out", folder / "model"
)


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 50 and not now["degraded_shards"] and now
    )


first, second, third = rig.until(whole, 50, "steps", every=0.2)["servers"]
gone = cluster.box_at(third["host"])
pids = gone.pids()
boxes = [cluster.box_at(server["host"]) for server in (first, second, third)]
mend = cluster.cut([(a, b) for a in boxes for b in boxes])
rig.wait_for(lambda: not os.path.exists(f"/proc/{first['pid']}"), 4, every=0.001)
if rig.CONTROL:
    mend()
    time.sleep(3)
    rig.until(whole, 50, "three replicas", every=0.2)
rig.signal_all(pids, signal.SIGSTOP)
cluster.cut([(gone, box) for box in cluster.boxes])  # It loses power, and says no goodbye.
gone.crash()
if not rig.CONTROL:
    mend()

took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
