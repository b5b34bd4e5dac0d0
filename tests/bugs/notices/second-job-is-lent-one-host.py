#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. One large machine runs four agents, and two small ones run one each. Every agent has its machine as its
--domain. A second job, of the highest priority, is lent three agents of the large machine and no other, so all its
replicas are there. Nothing warns of it. That one machine crashes, and the job loses every acknowledged update, while
the first job goes on. Had each job been lent one small machine, both would have kept a replica.

It breaks the first promise, "the loss of one machine causes no continuation", and "replicas prefer different domains".

The cause is in Division::CostOfMove (src/cluster/sharing/division.cc), in which domains only break the last tie, and in
LeastAssets (demand.cc), which counts agents. No later division exchanges an agent for one in another domain. A cure is
to make a second domain part of a job's least wherever the cluster has one.

--control: each of the three machines runs two agents. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet, more_agents

fleet = Fleet(rig.begin(200), ["master"] * 2 + ["server,worker"] * 3, boot=False)
counts = (2, 2, 2) if rig.CONTROL else (4, 1, 1)
hosts = [
    more_agents(box, count, "--domain", box.name)
    for box, count in zip(fleet.boxes[2:], counts, strict=False)
]
for agent in sum(hosts, fleet.boxes[:2]):
    agent.boot()
fleet.submit("night", "--servers", 3, "--agents", 8)
fleet.await_whole("night")
fleet.submit("urgent", "--servers", 3, "--priority", 1000)
fleet.await_whole("urgent")
time.sleep(20)
before = fleet.await_whole("urgent")
fleet.crash(hosts[0])
time.sleep(3)
took = fleet.advances("urgent", 45, beyond=sum(rig.steps_of(before)))
sites = [server["host"] for server in before["servers"]]
rig.conclude(
    took is None,
    f"its servers were on {sites}, and one machine crashed; {fleet.describe('urgent')}",
)
