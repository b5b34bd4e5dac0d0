#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""UNTRUE STATEMENT. One of six machines has a read-only disk. Its server goes to a machine that has one already. The
master then ends a healthy server to move it to the bad machine, where it cannot start, and does so again after each
rest. Every new master does it at once.

docs/reference/liveness.md says that a machine that could not start the program is the last choice until a launch works
there, and that one whose disk failed gets no healthy server.

The cause is in TakesHealthyWork (src/core/master/judgement/placement.cc), which asks HasBadDisk but not CannotLaunch,
while Health keeps only one cause and is never saved. A cure is to save a flag for each cause in MachineState, and to let
the agent try its disk before a healthy server is ended for it.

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
