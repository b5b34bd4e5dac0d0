#!/usr/bin/python3
"""A job loses two of three machines, one of which is its only machine for a master. Its last server
still runs and has every step. The job is cancelled, and its command is repeated on new machines.
It must resume from that one disk.

--control: the job is not cancelled."""

import signal

import rig
from rig.machines import family


def case():
    cluster = rig.Tenants()

    def add_machines(prefix):
        first = cluster.add_agents(1, f"{prefix}-master")
        return first + cluster.add_agents(2, prefix, "--roles", "server,worker")

    agents = add_machines("a")
    cluster.train("m")
    lost = [pid for agent in agents[:2] for pid in family(agent.pid)]
    rig.signal_all(lost, signal.SIGSTOP)
    rig.signal_all(lost, signal.SIGKILL)
    if not rig.CONTROL:
        cluster.cancel("m")
    add_machines("b")
    cluster.submit("m")
    return cluster.stands_still("m", 45)


rig.main(case)
