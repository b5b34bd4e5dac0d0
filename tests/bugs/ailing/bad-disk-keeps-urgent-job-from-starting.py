#!/usr/bin/python3
"""The disk of one of six machines turns read-only, and the job that runs there moves that server. An urgent job that
comes later must start. It used to wait for ever for that machine, whose agent could not delete the spent folder.

--control: the server is killed on a sound disk. Needs root and etcd.
"""

import signal

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(250), ["master"] * 2 + ["server,worker"] * 6)
fleet.submit("night", "--servers", 3, "--agents", 8)
server = fleet.await_whole("night")["servers"][0]
bad = fleet.box_at(server["host"])
if not rig.CONTROL:
    rig.call("mount", "--bind", "-o", "ro", bad.state, bad.state)
rig.signal_all([server["pid"]], signal.SIGKILL)
fleet.await_whole("night", fleet.steps("night") + 250)
fleet.submit("urgent", "--servers", 3, "--priority", 10)
took = fleet.advances("urgent", 75)
saw = "has taken no step in 75 s" if took is None else f"trained after {took:.0f} s"
rig.conclude(
    took is None, f"the urgent job {saw}; {fleet.describe('urgent')}; {fleet.describe('night')}"
)
