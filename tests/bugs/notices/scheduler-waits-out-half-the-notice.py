#!/usr/bin/python3
"""Two jobs have three machines each, and those of the urgent job get 20 s of notice. A copy of a
server takes about 13 s, so the scheduler must suspend the other job at once. The slow links stand
for a large model on quick ones.

--control: there is no other job. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master"] * 2 + ["server,worker"] * 6)
fleet.submit("urgent", "--servers", 3, "--agents", 8, "--priority", 10, megabytes=40)
fleet.await_whole("urgent")
if not rig.CONTROL:
    fleet.submit("night", "--servers", 3)
    fleet.await_whole("night")
before = fleet.await_whole("urgent", 200)
fleet.limit_intake(fleet.boxes[2:], "27mbit")
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("urgent", 35, beyond=sum(rig.steps_of(before)))
moved = [
    (entry["id"], round(entry["seconds"] - before["seconds"]))
    for entry in fleet.status_of("urgent")["timeline"]
    if entry["role"] == "server"
]
rig.conclude(
    took is None,
    f"the agents left after {left} s; servers were replaced at {moved}; {fleet.describe('urgent')}",
)
