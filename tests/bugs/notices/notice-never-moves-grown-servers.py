#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A sparse table has grown until each server fills about 85% of the memory that its machine offers, and the job
trains on. Its three machines get 30 s of notice, and three machines of the same size are idle. The master moves no
server, and all replicas go with their machines. After a crash, it does put a needed server on such a machine.

It breaks the first promise, and "if all of a shard's machines get SIGTERM, one of its servers leaves at once"
(docs/reference/liveness.md).

The cause is in Planner::FreeRoomFor (src/core/master/judgement/planner.cc). CanSpare counts the two peers although they
have notice too, so each server is taken for a spare, which waits for a machine with a quarter more than its measured
size. A cure is to treat a server whose shards are at risk as needed.

--control: the table is half as large. Needs root and etcd.
"""

import rig
from rig import fleets

fleets.MATRICES = fleets.MATRICES.replace("size = {rows}\n", "")
roles = ["master,worker"] + ["server"] * 6
fleet = fleets.Fleet(rig.begin(200), roles, "--memory", "100MiB", "--drain-seconds", 28)
fleet.submit("night", "--servers", 3, "--agents", 7, megabytes=40 if rig.CONTROL else 80)
before = fleet.await_whole("night", 200)
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
