#!/usr/bin/python3
"""Each of seven machines has memory for a server or for workers, but not for both, so a job needs
four. The scheduler adds their memory up, and finds three enough. So it runs an urgent job beside the
first, and does not suspend that, though the urgent job's worker has no room.
--control: a machine has memory for both."""

import rig
from rig import CONTROL, main

# A server needs 95 MiB, and a worker 64.
MEMORY = "170MiB" if CONTROL else "140MiB"


def case():
    cluster = rig.Tenants()
    rig.write(cluster.job_file, '[[matrix]]\nname = "w"\nrule = "count"\nsize = 10000000\n')
    cluster.add_agents(7, "agent", "--memory", MEMORY)
    cluster.train("night")
    cluster.submit("urgent", "--priority", 1)
    return cluster.stands_still("urgent")


main(case)
