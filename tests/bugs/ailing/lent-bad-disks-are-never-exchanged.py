#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG. A job with --max-cores is lent three of eight machines. The disk of one turns read-only, and the job stays at
two replicas, beside five idle machines. When a second disk follows, the job stands still for good.

The scheduler counts a machine whose servers cannot start as a place for a server, so it never exchanges it. The same
holds for any job that shares a cluster and has only its least.

It breaks the fifth promise, and "a machine on which a role has failed is avoided" (docs/reference/liveness.md).

The cause is in AssetsOf (src/cluster/sharing/demand.cc): the master's health records never reach the scheduler. A cure
is to put the machines that a master has found bad into its beat, and to count them as no asset of that job.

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
