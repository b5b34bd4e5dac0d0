#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A job has three servers and three workers on six like machines. A machine has memory for one server or for
three workers. The servers' machines get SIGTERM with 30 s of notice. The master moves nothing at all in those 30 s,
and all replicas go with the machines, although copying them takes well under a second.

Each of the other three machines runs one worker, since the master spreads them, and so lacks a few megabytes for a
server. Moving two workers would free two machines, on which the job would go on with nothing lost.

It breaks the first promise, "on SIGTERM an agent hands over its replicas", and "when room is short, the master moves
workers ... until every shard and task has a place" (docs/reference/liveness.md).

The cause is in Planner::LeaveDrainingMachines (src/core/master/judgement/planner.cc), which asks only FreeRoomFor.
The search for room runs only for servers that have no machine, and a draining server has one until it is too late.
A cure is to search for room for a draining server at once, and to count a draining machine as none in
MakeRoomForShards.

--control: each machine has room for a server beside its worker. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

options = ["--memory", "300MiB" if rig.CONTROL else "200MiB", "--drain-seconds", 28]
fleet = Fleet(rig.begin(200), ["master"] + ["server,worker"] * 6, *options)
fleet.submit("night", "--servers", 3, "--agents", 7, megabytes=128, filled=False, workers=3)
before = fleet.await_whole("night", 300)
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
