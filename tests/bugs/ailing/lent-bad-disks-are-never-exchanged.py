#!/usr/bin/python3
"""A job with --max-cores is lent three of eight machines, and the disks of two turn read-only, one after the other. The
job must get all its replicas back each time. The scheduler used to leave it those machines, beside five idle ones.

--control: the same faults without --max-cores. Needs root and etcd.
"""

import signal
import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(250), ["master"] + ["server,worker"] * 8)
fleet.submit("night", "--servers", 3, "--agents", 9, *([] if rig.CONTROL else ["--max-cores", 12]))


def is_whole():
    return (fleet.status_of("night") or {}).get("degraded_shards") == 0


mended = []
for server in fleet.await_whole("night")["servers"][:2]:
    bad = fleet.box_at(server["host"])
    rig.call("mount", "--bind", "-o", "ro", bad.state, bad.state)
    rig.signal_all([server["pid"]], signal.SIGKILL)
    time.sleep(3)
    mended.append(rig.wait_for(is_whole, 30, 1))
took = fleet.advances("night", 15)
rig.conclude(
    took is None or not all(mended),
    f"whole again after each bad disk: {mended}; it {'stands still' if took is None else 'trains'}; "
    f"{fleet.describe('night')}",
)
