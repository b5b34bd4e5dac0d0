#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A job has five servers on five machines, which make one ring. Three neighbours get SIGTERM with 30 s of
notice. The two machines that stay have plenty of room, but the master moves no server, and the shard that only those
three held goes with them. It has a few kilobytes.

docs/reference/liveness.md says that a ring goes on with any two machines that have room, and that if all of a shard's
machines get SIGTERM, one of its servers leaves at once. It also breaks the first promise.

The cause is in Planner::FreeRoomFor (src/core/master/judgement/planner.cc). A server may join a peer only if it
IsNeeded, and MayJoinPeer wants a shard that is down to one machine. Both count machines with notice as if they stayed.
A cure is to leave those out, so that a shard at risk gets a replica beside a peer that lacks it.

--control: a sixth machine is idle. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,server,worker"] * 6, "--drain-seconds", 28, boot=False)
for box in fleet.boxes[:5]:
    box.boot()
fleet.submit("night", "--servers", 5, "--agents", 5)
fleet.await_whole("night")
if rig.CONTROL:
    fleet.boxes[5].boot()
time.sleep(3)
before = fleet.await_whole("night", 200)
servers = fleet.servers_of(before)
left = fleet.preempt([servers[id] for id in before["shards"][0]["in_sync"]])
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
