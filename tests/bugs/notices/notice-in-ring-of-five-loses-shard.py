#!/usr/bin/python3
"""Five servers on five machines make one ring, and three neighbours get 30 s of notice. Both
machines that stay hold peers. The shard that only those three had must get replicas beside the
peers.

--control: a sixth machine is idle. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,server,worker"] * 6, "--drain-seconds", 28, boot=False)
for box in fleet.boxes[:5]:
    box.boot()
fleet.submit("night", "--servers", 5, "--agents", 5)
fleet.await_whole("night")
if rig.CONTROL:
    fleet.boxes[5].boot()
time.sleep(3)
before = fleet.await_whole("night", 200)
servers = fleet.servers_of(before)
left = fleet.preempt([servers[id] for id in before["shards"][0]["in_sync"]])
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
