#!/usr/bin/python3
"""A ring's three machines get 30 s of notice, and three others are idle. The first server goes to
one with a very slow link. Its copy must start again on a quick one, so that nothing is lost.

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
