#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. Three machines hold a tiny suspended job, and run a large urgent one. Six new machines come, and the three old
ones get SIGTERM with 30 s of notice, as when a pool is replaced by a larger one. The urgent job survives. The tiny job
loses all its replicas, of a few kilobytes, since nobody ever tries to copy them. With only three new machines it stays
suspended, its files are handed over at once, and nothing is lost.

The room makes the scheduler resume the job, which then gathers its agents. A job that gathers is not dormant, so its
agents hand nothing over, and it has no master either. It gathers until every agent with its files has left the urgent
job, which takes three copies of that job's replicas, one after another.

It breaks the first promise, and "a draining agent also copies its replicas of jobs that can be resumed to other
agents" (docs/reference/liveness.md). tests/bugs/handover/resuming-job-loses-draining-disks.py passes only because its
agents have 500 s.

The cause is in Agent::HandOver (src/cluster/agent/agent.cc), which asks IsDormant, and in ResumeOne
(src/cluster/sharing/scheduler.cc). A cure is to treat a job that gathers as dormant, or to suspend it again as soon as
an agent with its files drains.

The slow links stand for a large model on quick ones. --control: three machines come. Needs root and etcd.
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
