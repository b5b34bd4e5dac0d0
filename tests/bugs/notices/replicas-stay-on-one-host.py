#!/usr/bin/python3
"""Three large machines run three agents each. Two are drained for maintenance, so all replicas move
to the third. Once the two are back, replicas must return to them, so that the third's crash loses
nothing.

--control: each agent is given its host as its --domain. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet, more_agents

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 3, boot=False)
fleet.boxes[0].boot()
hosts = {
    box.ip: more_agents(box, 3, *(["--domain", box.name] if rig.CONTROL else []))
    for box in fleet.boxes[1:]
}
kept, *drained = hosts.values()
for agent in sum(hosts.values(), []):
    agent.boot()
fleet.submit("night", "--servers", 3, "--agents", 10)
if len({server["host"] for server in fleet.await_whole("night")["servers"]}) < 3:
    rig.give_up("the servers did not start on three hosts")
fleet.preempt(sum(drained, []))
for agent in sum(drained, []):
    agent.boot()
time.sleep(30)
before = fleet.await_whole("night")
fleet.crash(kept)
time.sleep(3)
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
sites = [server["host"] for server in before["servers"]]
rig.conclude(
    took is None, f"the servers were on {sites}, and one machine crashed; {fleet.describe('night')}"
)
