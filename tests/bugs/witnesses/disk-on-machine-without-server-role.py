#!/usr/bin/python3
"""Power fails on the three machines for servers. Two return, but their agents now offer only workers,
and three new machines offer servers. The job must go on with all that the two disks hold, and
then move its servers to the new machines.
--control: the two still offer servers.
"""

import time
from pathlib import Path

import rig
from rig import restores

rig.begin(240)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3, "--roles", "server", prefix="old")
command = rig.start(*restores.night("night", 400_000, store))
restores.await_training(store)
restores.power_off(machines)
time.sleep(2)
before = rig.until(lambda: restores.status(store), 30, "a status")
rig.agents(store, 3, "--roles", "server", prefix="new")
back = rig.agents(store, 2, "--roles", "server" if rig.CONTROL else "worker", prefix="old")


def has_left():
    return not any(Path().glob("old[01]/servers/*/[0-9]*"))


if not rig.CONTROL and not rig.wait_for(has_left, 90):
    rig.conclude(
        True, f"the replicas stay where they are: {restores.status(store).get('explanation')}"
    )
restores.judge_recovery(store, command, before, back[0])
