#!/usr/bin/python3
"""While one new replica takes a snapshot over a slow link, the job trains on with two replicas of every
shard. It is most exposed just then, so it must go on making save points.

--control: the link is quick. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 4)
options = ["--servers", 3, "--agents", 5, "--give-up-after", "60s", "--save-every", "2s"]
fleet.submit("night", *options, megabytes=60)
ring = fleet.servers_of(fleet.await_whole("night", 200))
if not rig.CONTROL:
    fleet.limit_intake([box for box in fleet.boxes[1:] if box not in ring], "4mbit")
fleet.crash(ring[:1])
time.sleep(8)
before = rig.until(lambda: fleet.status_of("night"), 10, "the status")


def has_newer():
    return (fleet.status_of("night") or before)["save_point"]["number"] > before["save_point"][
        "number"
    ]


goes_on = rig.wait_for(has_newer, 75, 1)
now = rig.until(lambda: fleet.status_of("night"), 10, "the status")
rig.conclude(
    not goes_on,
    f"the job went from step {rig.steps_of(before)} to {rig.steps_of(now)}; its newest save point is "
    f"{now['save_point']['age_seconds']:.0f} s old, and the reason is {now['save_point_failure']!r}",
)
