#!/usr/bin/python3
"""The master has an agent of its own, and one wave gives 30 s of notice to that machine and to a
ring's three. No other agent may run the master, so this one must stay until the servers have moved
to the three idle machines.

--control: the master's machine gets no notice. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

fleet = Fleet(
    rig.begin(200), ["master"] * 2 + ["server,worker"] * 6, "--drain-seconds", 28, boot=False
)
master, successor = fleet.boxes[:2]
for box in master, *fleet.boxes[2:]:
    box.boot()
fleet.submit("night", "--servers", 3, "--agents", 7)
before = fleet.await_whole("night", 200)
left = fleet.preempt([*fleet.servers_of(before), *([] if rig.CONTROL else [master])])
successor.boot()
took = fleet.advances("night", 35, beyond=sum(rig.steps_of(before)))
# A new master's status may jump by the steps that were taken while there was none.
took = took and fleet.advances("night", 30)
rig.conclude(took is None, f"the agents left after {left} s; {fleet.describe('night')}")
