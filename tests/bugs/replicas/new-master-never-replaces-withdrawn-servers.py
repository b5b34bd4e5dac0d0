#!/usr/bin/python3
"""Two of three servers' machines are lost, and the master dies just after it has withdrawn those
servers. No peer misses them any more, yet they must be replaced on the two free machines.

--pause: the master lives, and the third machine pauses for 3 s just before the verdict.
--control: the master lives, and nothing pauses.
"""

import signal
import sys
import time

import rig

PATIENCE = 45
folder = rig.begin(300)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)
cluster.start("run", toml, "--workers", 1, "--servers", 3, "--agents", 6, "--out", folder / "model")


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 100 and not now["degraded_shards"] and now
    )


before = rig.until(whole, 120, "steps", every=0.2)
third, *lost = (cluster.box_at(server["host"]) for server in before["servers"])
(log,) = cluster.boxes[0].state.glob(f"logs/*/master-0.{before['master']['attempt']}.log")
rig.signal_all([pid for box in lost for pid in box.pids()], signal.SIGSTOP)
lost_at = rig.clock()
cluster.cut([(gone, box) for gone in lost for box in cluster.boxes])  # They say no goodbye.
for box in lost:
    box.crash()

if "--pause" in sys.argv:
    pids = third.pids()
    time.sleep(max(0, lost_at + 1.1 - rig.clock()))  # It has just said that it misses them.
    rig.signal_all(pids, signal.SIGSTOP)
    time.sleep(3)
    rig.signal_all(pids, signal.SIGCONT)
elif not rig.CONTROL:
    rig.wait_for(lambda: "in sync: 0, joining" in log.read_text(), 10, every=0.0002)
    rig.signal_all([before["master"]["pid"]], signal.SIGKILL)

took = rig.seconds_until_all_advance(cluster.status, PATIENCE, by=50)
status = rig.until(cluster.status, 40, "the status")
rig.conclude(
    took is None,
    f"the task {f'stood still for {PATIENCE} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
