#!/usr/bin/python3
"""Three machines hold a tiny suspended job, and run a large urgent one. Six new machines come, and
the three old ones get 30 s of notice. There is now room to resume the tiny job, but its files must
be handed over first. The slow links stand for a large model on quick ones.

--control: three machines come. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(300), ["master,server,worker"] * 9, "--drain-seconds", 28, boot=False)
old, new = fleet.boxes[:3], fleet.boxes[3 : 6 if rig.CONTROL else 9]
for box in old:
    box.boot()
fleet.submit("night", "--servers", 3, "--agents", 3)
before = fleet.await_whole("night", 200)
fleet.submit("urgent", "--servers", 3, "--priority", 10, megabytes=50)
fleet.await_whole("urgent", 100)
fleet.limit_intake(new, "25mbit")
for box in new:
    box.boot()
time.sleep(1)
left = fleet.preempt(old)
fleet.limit_intake(new, "1gbit")
if fleet.advances("urgent", 40) is None:
    rig.give_up(f"the notice was too short for the large job: {fleet.describe('urgent')}")
rig.must("cancel", "--store", fleet.store, fleet.listed("urgent")["job"])
took = fleet.advances("night", 35, beyond=sum(rig.steps_of(before)))
rig.conclude(took is None, f"the agents left after {left} s; {fleet.describe('night')}")
