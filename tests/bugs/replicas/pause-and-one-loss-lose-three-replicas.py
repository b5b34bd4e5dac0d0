#!/usr/bin/python3
"""With the default three replicas, two servers' processes pause for 3 s while the third's machine is lost.
The master kills both paused processes. Their successors read two whole disks, yet the job waits five
minutes for the lost one, and fails. Only one server crashed; the master ended the other two.

Kind: loss
--control: the agents pause together with their servers, for as long. The job goes on.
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


lost, *paused = rig.until(whole, 50, "steps", every=0.2)["servers"]
pids = []
for server in paused:
    time.sleep(0.5)
    pids += cluster.box_at(server["host"]).pids() if rig.CONTROL else [server["pid"]]
    rig.signal_all(pids, signal.SIGSTOP)
gone = cluster.box_at(lost["host"])
cluster.cut([(gone, box) for box in cluster.boxes])  # It loses power, and says no goodbye.
gone.crash()
time.sleep(3)
rig.signal_all(reversed(pids), signal.SIGCONT)

took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
