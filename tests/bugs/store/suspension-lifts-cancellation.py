#!/usr/bin/python3
"""A job is cancelled while its agents are down, and etcd is then restored from an earlier snapshot.
A job of a higher priority suspends the revived one, which afterwards resumes by itself and publishes.

--control: nothing suspends it."""

import signal

import rig
from rig.machines import family


def case():
    cluster = rig.Tenants()
    agents = cluster.add_agents(3, "a")
    command = cluster.submit("m")
    rig.until(lambda: cluster.steps("m"), 120, "the first steps", every=0.2)
    job = cluster.listed("m")["job"]
    command.kill()
    rig.signal_all([pid for agent in agents for pid in family(agent.pid)], signal.SIGKILL)
    for agent in agents:
        agent.wait()
    cluster.etcd.save("snapshot")
    rig.must("cancel", "--store", cluster.store, job)
    cluster.etcd.restore("snapshot")
    for n in range(3):
        rig.agent(cluster.store, f"a{n}", "--", *cluster.worker)
    if not rig.CONTROL:
        cluster.train("urgent", "--priority", 1)
    rig.write("end", "")
    rig.until(lambda: rig.ask("jobs", cluster.store) == [], 200, "the jobs' end", every=0.3)
    (ended,) = (one for one in rig.ask("jobs", cluster.store, "--all") if one["job"] == job)
    return rig.report("m") is not None, f"the cancelled job has {ended['state']}"


rig.main(case)
