#!/usr/bin/python3
"""Two jobs share six machines, of which two may run a master. The younger job loses its master's
machine and one more. Its last server still runs and has every step. The scheduler suspends the job
while it has no master to record that, so the disk that is left proves nothing, and the job is lost.
With --replicas 2, the loss of one machine is enough.
--control: the job runs alone."""

import signal

import rig
from rig import CONTROL, main
from rig.machines import family


def case():
    cluster = rig.Tenants()

    def add_machines(prefix):
        first = cluster.add_agents(1, f"{prefix}-master")
        return first + cluster.add_agents(2, prefix, "--roles", "server,worker")

    agents = add_machines("a")
    if not CONTROL:
        agents += add_machines("b")
        cluster.train("older")
    now = cluster.train("younger")
    pids = [now["master"]["pid"], *(server["pid"] for server in now["servers"])]
    hosts = dict.fromkeys(agent for pid in pids for agent in agents if pid in family(agent.pid))
    lost = [pid for agent in list(hosts)[:2] for pid in family(agent.pid)]
    rig.signal_all(lost, signal.SIGSTOP)
    rig.signal_all(lost, signal.SIGKILL)
    rig.wait_for(lambda: cluster.listed("younger")["state"] == "suspended", 25, 0.5)
    if CONTROL:
        add_machines("b")
    else:
        cluster.cancel("older")
    return cluster.stands_still("younger")


main(case)
