#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG. The disk of one of six machines turns read-only. The job that runs there moves that server, and is whole
again. An urgent job that comes later never starts: "its machines have yet to leave other jobs". Nobody is suspended,
and the job of the lower priority trains on.

The scheduler knows nothing of the bad disk, and lends that machine to the urgent job. Its agent leaves a job only when
it holds none of that job's replicas, and it cannot delete the spent folder.

It breaks "a job without room suspends jobs of a lower priority" (docs/reference/jobs.md), and the fifth promise.

The cause is in Agent::LeaveJobIfDone (src/cluster/agent/agent.cc), which waits for HoldsReplicas, and in
Division::HasEndlessDrain (src/cluster/sharing/division.cc), which knows a drain for endless only by counting
machines. A cure is to let an agent forget a discarded folder that it cannot delete, to report bad disks to the
scheduler, and to suspend the donor when a drain makes no progress.

--control: the server is killed on a sound disk. Needs root and etcd.
"""

import signal

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(250), ["master"] * 2 + ["server,worker"] * 6)
fleet.submit("night", "--servers", 3, "--agents", 8)
server = fleet.await_whole("night")["servers"][0]
bad = fleet.box_at(server["host"])
if not rig.CONTROL:
    rig.call("mount", "--bind", "-o", "ro", bad.state, bad.state)
rig.signal_all([server["pid"]], signal.SIGKILL)
fleet.await_whole("night", fleet.steps("night") + 250)
fleet.submit("urgent", "--servers", 3, "--priority", 10)
took = fleet.advances("urgent", 75)
saw = "has taken no step in 75 s" if took is None else f"trained after {took:.0f} s"
rig.conclude(
    took is None, f"the urgent job {saw}; {fleet.describe('urgent')}; {fleet.describe('night')}"
)
