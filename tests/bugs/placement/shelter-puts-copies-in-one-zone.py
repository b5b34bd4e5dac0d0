#!/usr/bin/python3
"""A machine without workers is lost. Its replica is rebuilt in its peer's zone, and that zone's loss then takes every copy.

--control: that machine is not lost first. --three: three replicas in three zones, judged by placement alone.
Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder = rig.begin(200)
zones = 3 if "--three" in sys.argv else 2
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master"] + ["server"] * 2 * zones + ["worker,server"] * 6 * zones,
    worker,
    agent_options=("--cores", 4, "--spares", 0),
    boot=False,
)
for number, box in enumerate(cluster.boxes):
    box.zone = f"zone{number % zones}" if number else "office"
    box.words[2:2] = ["--domain", box.zone]
    box.boot()
job = cluster.start(
    *("run", toml, "--workers", 2, "--servers", zones, "--replicas", zones),
    *("--agents", len(cluster.boxes), "--out", folder / "model"),
)


def whole():
    status = cluster.status()
    started = status and status["tasks"] and min(rig.steps_of(status)) > 20
    return started and status["degraded_shards"] == 0 and status


def homes(status, shard):
    return [cluster.box_at(status["servers"][i]["host"]) for i in shard["in_sync"]]


def show(status):
    for shard in status["shards"]:
        print(f"shard {shard['id']}:", [(box.zone, box.role) for box in homes(status, shard)])


def bunched(status):
    return [s for s in status["shards"] if len({box.zone for box in homes(status, s)}) < zones]


status = rig.wait_for(whole, 60, 0.3) or rig.give_up("the job did not start")
show(status)
len(status["servers"]) == zones * zones or rig.give_up("the job is not spread")
bunched(status) and rig.give_up("the job did not start in different zones")
if "--control" not in sys.argv:
    # The machines without workers of one zone, such as one node pool. Its other machines stay.
    zone = next(b.zone for b in homes(status, status["shards"][0]) if b.role == "server")
    for box in cluster.boxes:
        if box.zone == zone and box.role == "server":
            box.crash()
    time.sleep(5)
    rig.wait_for(lambda: (s := whole()) and not bunched(s), 15, 0.5)
    status = rig.wait_for(whole, 20, 0.3) or rig.give_up("the shards are not whole")
    print("after the loss of", zone, "'s machines without workers:")
    show(status)
if zones == 3:
    rig.conclude(
        bool(bunched(status)), f"{len(bunched(status))} shards have two copies in one zone"
    )
zone = homes(status, (bunched(status) or status["shards"])[0])[0].zone
lost = [box for box in cluster.boxes if box.zone == zone]
rig.signal_all([pid for box in lost for pid in box.pids()], signal.SIGSTOP)
for box in lost:
    box.crash()
time.sleep(1)
took = rig.seconds_until_all_advance(cluster.status, 20, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{zone} is lost; the tasks {'stand still' if took is None else 'went on'}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
