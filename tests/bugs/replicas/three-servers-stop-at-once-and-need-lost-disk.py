#!/usr/bin/python3
"""All three replicas are in sync, and all stop within 0.1 s. One machine never returns. The other two
servers restart at once on whole disks, which hold every acknowledged update. The job still waits five
minutes for the lost disk, and fails. The manual says that any one machine may stay away for good.

Kind: loss
--control: the two servers stop together with their agents, so the master hears of no exit. The same two
  disks then lead the shards after 8 s.
"""

import signal
import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 45
folder = rig.begin(patience + 100)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 4, worker)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 5, "--out", folder / "model"
)


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 50 and not now["degraded_shards"] and now
    )


servers = rig.until(whole, 50, "steps", every=0.2)["servers"]
gone, *others = (cluster.box_at(server["host"]) for server in servers)
rig.signal_all(
    gone.pids(), signal.SIGSTOP
)  # It falls silent for good. Nothing commits from now on.
for server, box in zip(servers[1:], others, strict=True):
    rig.signal_all(box.pids() if rig.CONTROL else [], signal.SIGSTOP)
    rig.signal_all([server["pid"]], signal.SIGKILL)
    time.sleep(0.1)
if rig.CONTROL:
    time.sleep(3)
    for box in others:
        box.crash()
        box.boot()

took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
