#!/usr/bin/python3
"""A spread shard's one machine without workers reboots. The shard never goes back there, and losing workers' machines then destroys it.

--control: no reboot. --start: no reboot either, but two shards share that one machine. --wait: until the job fails.
Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder = rig.begin(600)
kept = 2 if "--start" in sys.argv else 3
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master"] + ["server"] * kept + ["worker,server"] * 4 * (12 - kept),
    worker,
    agent_options=("--cores", 4, "--spares", 0),
    boot=False,
)
safe = cluster.boxes[1 : 1 + kept]
for number, box in enumerate(cluster.boxes):
    box.words[2:2] = ["--domain", f"zone{number % 3}"] * ("--domains" in sys.argv)
    box.boot()
job = cluster.start(
    "run",
    toml,
    "--workers",
    2,
    "--servers",
    3,
    "--replicas",
    3,
    "--agents",
    len(cluster.boxes),
    "--out",
    folder / "model",
)


def whole():
    status = cluster.status()
    return (
        status
        and status["tasks"]
        and min(rig.steps_of(status)) > 20
        and status["degraded_shards"] == 0
        and status
    )


def homes(status, shard):
    return [cluster.box_at(status["servers"][i]["host"]) for i in shard["in_sync"]]


def exposed(status):
    return [shard for shard in status["shards"] if not set(safe) & set(homes(status, shard))]


status = rig.wait_for(whole, 60, 0.3) or rig.give_up("the job did not start")
len(status["servers"]) == 9 or rig.give_up("the job is not spread")
if not {"--control", "--start"} & set(sys.argv):
    exposed(status) and rig.give_up("the shard did not start on the machine without workers")
    rebooted = safe[: 1 if "--domains" in sys.argv else 2]
    for box in rebooted:
        box.crash()
    time.sleep(5)
    for box in rebooted:
        box.boot()
rig.wait_for(lambda: (s := whole()) and not exposed(s), 90 if "--wait" in sys.argv else 25, 0.5)
status = rig.wait_for(whole, 20, 0.3) or rig.give_up("the shards are not whole")
all(box.running() for box in safe) or rig.give_up("the agent did not come back")
shard = (exposed(status) or status["shards"])[0]
print(
    f"shard {shard['id']} is on",
    [box.role for box in homes(status, shard)],
    "with steps",
    rig.steps_of(status),
    flush=True,
)
lost = [box for box in homes(status, shard) if "worker" in box.role]
lost += [
    box
    for box in cluster.boxes[1 + kept :]
    if box not in lost and box.ip not in [s["host"] for s in status["servers"]]
][: 3 - len(lost)]
rig.signal_all([pid for box in lost for pid in box.pids()], signal.SIGSTOP)
for box in lost:
    box.crash()
time.sleep(1)
took = rig.seconds_until_all_advance(cluster.status, 330 if "--wait" in sys.argv else 15, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{len(lost)} of {len(cluster.boxes) - 1 - kept} workers' machines lost; the tasks {'stand still' if took is None else 'went on'}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
