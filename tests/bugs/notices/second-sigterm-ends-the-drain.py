#!/usr/bin/python3
"""A ring's three agents get SIGTERM twice, half a second apart, as when a preemption handler
signals them and the machine's shutdown then stops their unit. They must still hand over their
replicas.

--control: one signal. Needs root and etcd.
"""

import signal
import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,server,worker"] * 6, "--drain-seconds", 28)
fleet.submit("night", "--servers", 3, "--agents", 6, megabytes=10)
before = fleet.await_whole("night", 100)
ring = fleet.servers_of(before)
fleet.limit_intake(fleet.boxes, "25mbit")
if not rig.CONTROL:
    rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
    time.sleep(0.5)
left = fleet.preempt(ring)
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
rig.conclude(took is None, f"the agents left after {left} s; {fleet.describe('night')}")
