#!/usr/bin/python3
"""One large machine runs four agents, and two small ones run one each. Each of two jobs must be
lent a small machine, so that the large one's crash leaves both a replica.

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
