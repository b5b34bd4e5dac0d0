#!/usr/bin/python3
"""Three machines hold a suspended job and run an urgent one. All get SIGTERM, and six new machines
come. That is room for both jobs, so the first resumes, which ends the handover of its replicas. The
old agents are lent to the urgent job, and exit 0 once that has left, with the other's only copies.
--control: three machines come, so the job stays suspended."""

import signal

import rig
from rig import CONTROL, main


def case():
    cluster = rig.Tenants()
    old = cluster.add_agents(3, "old", "--drain-seconds", 500)
    cluster.train("night")
    cluster.train("urgent", "--priority", 1)
    rig.signal_all([agent.pid for agent in old], signal.SIGTERM)
    rig.until(lambda: all("still needs" in agent.err for agent in old), 120, "the drains")
    cluster.add_agents(3 if CONTROL else 6, "new")
    for agent in old:
        agent.wait(200)
    cluster.cancel("urgent")
    return cluster.stands_still("night")


main(case)
