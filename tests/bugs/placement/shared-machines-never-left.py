#!/usr/bin/python3
"""Five servers on five machines. Two machines reboot together. Once they are back, the servers stay doubled up on three, and shards keep two copies for good.

--control: the machines reboot one after the other. --power: then all lose power and one stays away, which three copies survive.
Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder = rig.begin(240)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["server,worker"] * 5, worker)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 5, "--agents", 6, "--out", folder / "model"
)


def whole():
    status = cluster.status()
    started = status and status["tasks"] and min(rig.steps_of(status)) > 20
    return started and status["degraded_shards"] == 0 and status


def describe(status):
    hosts = [server["host"] for server in status["servers"]]
    return f"servers on {hosts}, in sync {[shard['in_sync'] for shard in status['shards']]}"


status = rig.wait_for(whole, 40, 0.3) or rig.give_up("the job did not start")
homes = [cluster.box_at(server["host"]) for server in status["servers"]]
# Which servers double up depends on the pair, so each pair of neighbours gets a turn.
for first in range(5):
    pair = [homes[first], homes[(first + 1) % 5]]
    for boxes in [pair[:1], pair[1:]] if "--control" in sys.argv else [pair]:
        for box in boxes:
            box.crash()
        time.sleep(3 if "--control" in sys.argv else 6)
        for box in boxes:
            box.boot()
        status = rig.wait_for(whole, 120 if "--wait" in sys.argv else 20, 0.3)
    if not status or ("--control" in sys.argv and first == 2):
        break
    homes = [cluster.box_at(server["host"]) for server in status["servers"]]
status = cluster.status() or rig.give_up("no status")
all(box.running() for box in cluster.boxes) or rig.give_up("an agent has exited")
words = f"after round {first + 1}, all machines are up; {describe(status)}"
if "--power" not in sys.argv:
    rig.conclude(status["degraded_shards"] > 0, words)
print(words)
hosts = [server["host"] for server in status["servers"]]
away = cluster.box_at(max(hosts, key=hosts.count))
rig.signal_all([pid for box in cluster.boxes for pid in box.pids()], signal.SIGSTOP)
for box in cluster.boxes:
    box.crash()
for box in cluster.boxes:
    if box is not away:
        box.boot()
time.sleep(8)
took = rig.seconds_until_all_advance(cluster.status, 45, by=200)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"after a power cut, without {away.ip}: the tasks {'stand still' if took is None else 'went on'}; "
    f"{status['explanation']!r}",
)
