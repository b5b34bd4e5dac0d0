#!/usr/bin/python3
"""An urgent job with a tiny model shares a cluster with a large job of a lower priority, and its
three machines get 30 s of notice. The agents that it is lent would take longer than that to leave
the large job. Its replicas must be saved all the same. The slow links stand for a large model on
quick ones.

--control: the other job is tiny too. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

roles = ["master"] * 2 + ["server,worker"] * 9
fleet = Fleet(rig.begin(300), roles, "--drain-seconds", 28, boot=False)
for box in fleet.boxes[:8]:
    box.boot()
fleet.submit("night", "--servers", 6, "--agents", 8, megabytes=0 if rig.CONTROL else 100)
fleet.await_whole("night")
for box in fleet.boxes[8:]:
    box.boot()
fleet.submit("urgent", "--servers", 3, "--priority", 10, "--agents", 11)
fleet.await_whole("urgent", 200)
fleet.await_whole("night")
before = fleet.await_whole("urgent")
fleet.limit_intake(fleet.boxes[2:], "8mbit")
left = fleet.preempt(fleet.servers_of(before))
fleet.limit_intake(fleet.boxes[2:], "1gbit")
took = fleet.advances("urgent", 35, beyond=sum(rig.steps_of(before)))
rig.conclude(took is None, f"the agents left after {left} s; {fleet.describe('urgent')}")
