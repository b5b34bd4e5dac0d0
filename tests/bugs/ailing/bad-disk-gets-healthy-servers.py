#!/usr/bin/python3
"""One of six machines has a read-only disk, and its server goes to a machine that has one already. The master is then
killed three times. At most one healthy server may be ended to move it to the bad machine. Every new master used to
do that at once.

--control: the server is killed on a sound disk. Needs root and etcd.
"""

import signal
import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 6)
fleet.submit("night", "--servers", 6, "--agents", 7)
server = fleet.await_whole("night")["servers"][0]
bad = fleet.box_at(server["host"])
if not rig.CONTROL:
    rig.call("mount", "--bind", "-o", "ro", bad.state, bad.state)
rig.signal_all([server["pid"]], signal.SIGKILL)
time.sleep(25)
for _ in range(3):
    rig.signal_all([fleet.await_whole("night")["master"]["pid"]], signal.SIGKILL)
    time.sleep(6)
timeline = fleet.await_whole("night")["timeline"]
moved = [
    round(entry["seconds"])
    for entry in timeline
    if (entry["role"], entry["cause"]) == ("server", "moved")
]
rig.conclude(
    len(moved) > 1,
    f"healthy servers were ended at {moved} s: {rig.replacements({'timeline': timeline})}",
)
