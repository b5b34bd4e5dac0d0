#!/usr/bin/python3
"""A job with replicas on six machines is resumed, just as the three that were to take another job's
servers are lost. That job is then lent machines with the first one's replicas, which only its
master could release. It gets no master until the other job has left, so each waits for the other.
--control: no machine is lost."""

import signal

import rig
from rig import CONTROL, main


def case():
    cluster = rig.Tenants()
    cluster.add_agents(2, "master", "--roles", "master")
    cluster.add_agents(6, "agent", "--roles", "server,worker")
    cluster.train("night", "--servers", 6)
    cluster.cancel("night")
    cluster.train("other")
    spares = cluster.add_agents(3, "spare", "--roles", "server,worker")
    rig.signal_all([] if CONTROL else [agent.pid for agent in spares], signal.SIGSTOP)
    cluster.submit("night", "--servers", 6, "--priority", 1)
    return cluster.stands_still("night")


main(case)
