#!/usr/bin/python3
"""A job of 60 MB is resized from three servers to six. One of the three new machines has a disk that
writes 200 KB a second, which is ample for the job's small steps. A spare machine is free.

Each shard has two quick replicas, so training must go on without that disk's first snapshots. In the
control the disk is quick.
"""

import rig
from rig.fleets import Fleet

folder = rig.begin(400)
fleet = Fleet(folder, ["master,worker"] + ["server"] * 7, boot=False)
for box in fleet.boxes:
    box.env = {
        "LD_PRELOAD": f"{rig.BUILD}/libbad_disk.so",
        "NIGHTJAR_BAD_DISK": f"{box.state}-disk",
    }
for box in fleet.boxes[:4]:
    box.boot()
fleet.submit("model", "--servers", 3, "--agents", 4, "--give-up-after", "60s", megabytes=60)
before = fleet.await_whole("model", seconds=150)
if not rig.CONTROL:
    rig.write(f"{fleet.boxes[4].state}-disk/bytes-per-second", "200000")
for box in fleet.boxes[4:]:
    box.boot()
rig.until(lambda: len(rig.ask("agents", fleet.store) or []) == 8, 40, "the agents", 0.3)
fleet.start("resize", "--servers", 6, log="resize.out")
rig.until(lambda: fleet.listed("model")["job"] != before["job"], 90, "the resized job", 0.2)
now = rig.until(
    lambda: (s := fleet.status()) and all(fleet.servers_of(s)) and s, 30, "servers", 0.3
)
if fleet.boxes[4] not in fleet.servers_of(now):
    rig.give_up("no server was put on the slow machine")
took = fleet.advances("model", 100)
now = fleet.status() or {}
rig.conclude(
    took is None or took > 45,
    f"the resized job trained after {took or 'over 100'} s. It is {now.get('state')}: "
    f"{now.get('explanation')!r}; replaced: {rig.replacements(now)}",
)
