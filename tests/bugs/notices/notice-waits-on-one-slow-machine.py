#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A ring's three machines get 30 s of notice, and three others are idle. One of those has a very slow link. The
master sends the first server there, and then waits for that one copy until the notice has run out. All replicas go,
although either of the other idle machines would have taken a copy in a fraction of a second.

It breaks the first promise, and "on SIGTERM an agent hands over its replicas".

The cause is in Planner::ShardsAtRisk (src/core/master/judgement/planner.cc), which takes a shard for safe once a copy
is under way, however slowly it goes. Nothing judges a joiner by the time that the notice leaves. A cure is to let a
second server leave, or to move the joiner, when its copy would not end in time and a better machine is free.

--control: that machine's link is quick. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

roles = ["master,worker"] + ["server"] * 4 + ["server,worker"] * 2
fleet = Fleet(rig.begin(200), roles, "--drain-seconds", 28, boot=False)
for box in fleet.boxes[:4]:
    box.boot()
fleet.submit("night", "--servers", 3, "--agents", 4, megabytes=20)
fleet.await_whole("night")
for box in fleet.boxes[4:]:
    box.boot()
if not rig.CONTROL:
    fleet.limit_intake(fleet.boxes[4:5], "4mbit")
time.sleep(4)
before = fleet.await_whole("night", 200)
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
