#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. An urgent job with a tiny model shares a cluster with a large job of a lower priority. The urgent job's three
machines get SIGTERM with 30 s of notice. None of its replicas, which take a few kilobytes, is copied anywhere, and all
its acknowledged updates go with the machines. Six healthy machines with room were up all the time.

The scheduler at once lends it three of the large job's machines. But an agent serves one job at a time, and leaves the
large job only when that job's replicas have been copied away, which takes longer than the notice. The scheduler counts
the lent machines as the urgent job's, so it suspends nobody. And the draining agents hand nothing over themselves,
since their job is running.

It breaks the first promise, "on SIGTERM an agent hands over its replicas", and "jobs run side by side by priority, and
lose no saved work when they lose an agent" (docs/reference/jobs.md).

The cause is in IsCrowdedOut (src/cluster/sharing/scheduler.cc), which judges by Division::HeldBy and not by the agents
that have arrived, and in Agent::HandOver (src/cluster/agent/agent.cc), which copies only dormant jobs. A cure is to
suspend the donor at once, which frees its agents without copying, when a job's replicas are all under notice and it has
no machine yet. Another is to let a recalled agent start the borrower's servers while it is still being drained.

The slow links stand for a large model on quick ones. --control: the other job is tiny too. Needs root and etcd.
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
