#!/usr/bin/python3
"""A sparse table has grown until each server fills about 85% of its machine's memory. Its three
machines get 30 s of notice, and three of the same size are idle. The servers must move there,
although they lack the usual margin.

--control: the table is half as large. Needs root and etcd.
"""

import rig
from rig import fleets

fleets.MATRICES = fleets.MATRICES.replace("size = {rows}\n", "")
roles = ["master,worker"] + ["server"] * 6
fleet = fleets.Fleet(rig.begin(200), roles, "--memory", "100MiB", "--drain-seconds", 28)
fleet.submit("night", "--servers", 3, "--agents", 7, megabytes=40 if rig.CONTROL else 80)
before = fleet.await_whole("night", 200)
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
