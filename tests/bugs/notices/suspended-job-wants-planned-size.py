#!/usr/bin/python3
"""A suspended job's table is planned at 200 MB, and is still nearly empty. Its three machines get notice,
and the three that stay have disks of 100 MB. Its few kilobytes must be handed over to them.

--control: their disks are large. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

roles = ["master,worker"] + ["server"] * 6
fleet = Fleet(rig.begin(200), roles, "--drain-seconds", 12, boot=False)
old, new = fleet.boxes[1:4], fleet.boxes[4:]
for box in fleet.boxes[:4]:
    box.boot()
fleet.submit("night", "--servers", 3, "--agents", 4, megabytes=200, filled=False)
before = fleet.await_whole("night")
fleet.submit("urgent", "--servers", 3, "--priority", 5)
fleet.await_whole("urgent")
for box in new:
    box.state.mkdir()
    if not rig.CONTROL:
        rig.call("mount", "-t", "tmpfs", "-o", "size=100m", "disk", box.state)
    box.boot()
rig.until(lambda: len(rig.ask("agents", fleet.store) or []) == 7, 20, "the new agents")
fleet.preempt(old, 13)
rig.must("cancel", fleet.listed("urgent")["job"], "--store", fleet.store)
took = fleet.advances("night", 45, beyond=sum(rig.steps_of(before)))
rig.conclude(took is None, fleet.describe("night"))
