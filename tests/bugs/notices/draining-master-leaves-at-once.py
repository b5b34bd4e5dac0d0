#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. The master has an agent of its own, as docs/reference/large-runs.md advises. One wave gives 30 s of notice to
that machine and to a ring's three. The master's agent exits after 0.1 s, although no other may run the master. So
nobody moves the servers to the three idle machines, which would take under a second, and all replicas go with their
machines. A new machine for the master comes when the old ones have gone.

It breaks the first promise, "on SIGTERM an agent hands over its work and its replicas", and "what has nowhere to go
stays for --drain-seconds" (docs/reference/liveness.md).

The cause is in Agent::Poll (src/cluster/agent/agent.cc): a draining agent is `needed` for its servers, workers and
files, but not for its master. A cure is to stay, up to the deadline, while it runs a master that no other agent could
take over.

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
rig.conclude(took is None, f"the agents left after {left} s; {fleet.describe('night')}")
