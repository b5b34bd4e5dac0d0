#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A ring's three agents get SIGTERM twice, half a second apart, as when a preemption handler signals them and the
machine's shutdown then stops their unit. Each exits at the second signal, with its copy under way, although it was
given --drain-seconds 28. All replicas go with the machines. With one signal, all have moved after 13 s.

The agent's help says that SIGTERM moves its work elsewhere first and that SIGINT ends it at once, and no document
mentions a second SIGTERM. It breaks "on SIGTERM an agent hands over its work and its replicas".

The cause is in Agent::Drain (src/cluster/agent/agent.cc), which takes a second notice to mean "now". A cure is to ignore
it, since SIGINT already means that.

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
