#!/usr/bin/python3
"""A job has three servers and three workers on six like machines. A machine has memory for one
server or for three workers. The servers' machines get 30 s of notice. Two workers must move to make
room, so that nothing is lost.

--control: each machine has room for a server beside its worker. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

options = ["--memory", "300MiB" if rig.CONTROL else "200MiB", "--drain-seconds", 28]
fleet = Fleet(rig.begin(200), ["master"] + ["server,worker"] * 6, *options)
fleet.submit("night", "--servers", 3, "--agents", 7, megabytes=128, filled=False, workers=3)
before = fleet.await_whole("night", 300)
left = fleet.preempt(fleet.servers_of(before))
took = fleet.advances("night", 32, beyond=sum(rig.steps_of(before)))
moved = rig.replacements(fleet.status_of("night"))
rig.conclude(
    took is None, f"the agents left after {left} s; replaced: {moved}; {fleet.describe('night')}"
)
