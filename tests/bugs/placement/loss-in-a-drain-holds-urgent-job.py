#!/usr/bin/python3
"""A job has a server on each of six machines, and an urgent job is lent three of them. One of the
other three is lost. The first job can then never finish its drain, so the urgent job never starts.
The scheduler counts the lent machines as the urgent job's, and so suspends nobody.
--control: no machine is lost."""

import rig
from rig import CONTROL, main


def case():
    cluster = rig.Tenants()
    cluster.add_agents(2, "master", "--roles", "master")
    agents = cluster.add_agents(6, "agent", "--roles", "server,worker")
    night = cluster.train("night", "--servers", 6)["job"]
    cluster.submit("urgent", "--priority", 1)
    listed = rig.ask("agents", cluster.store)
    kept = next(it["name"] for it in listed if it["job"] == night and "server" in it["roles"])
    if not CONTROL:
        next(agent for agent in agents if f"agent {kept} offers" in agent.err).kill()
    return cluster.stands_still("urgent")


main(case)
