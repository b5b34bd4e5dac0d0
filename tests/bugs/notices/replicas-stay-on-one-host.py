#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. Three large machines run three agents each, as docs/reference/jobs.md advises. Two of them are drained for
maintenance, so all three replicas move to the agents of the third. The two come back, with six idle agents, and no
replica ever returns. Status calls the job whole. Half a minute later that one machine crashes, and every acknowledged
update is gone.

It breaks the first promise, and "the loss of one machine causes no continuation". docs/reference/liveness.md says that
a server prefers another host than its peers, and moves if it shares its machine with another server.

The cause is in Balancer::SeekOwnDomain (src/core/master/judgement/balance.cc), which returns at once for an agent
without --domain. Only a server without a machine looks at PeerSites::Nearby::on_host. A cure is to take the host for
the domain when none is given, as Division does, and to have status say when a shard's replicas share a host.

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
