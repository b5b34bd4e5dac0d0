#!/usr/bin/python3
"""While all agents are down, an operator takes a snapshot of etcd, and later cancels the job. When etcd
has been restored and the agents return, the job runs on and publishes.

--control: the snapshot is taken after the cancellation."""

import signal

import rig
from rig.machines import family


def case():
    cluster = rig.Tenants()
    agents = cluster.add_agents(3, "a")
    job = cluster.train("m")["job"]
    rig.signal_all([pid for agent in agents for pid in family(agent.pid)], signal.SIGKILL)
    for agent in agents:
        agent.wait()
    cluster.etcd.save("before")
    rig.must("cancel", "--store", cluster.store, job)
    cluster.etcd.save("after")
    cluster.etcd.restore("after" if rig.CONTROL else "before")
    rig.write("end", "")
    for n in range(3):
        rig.agent(cluster.store, f"a{n}", "--", *cluster.worker)
    rig.until(lambda: rig.ask("jobs", cluster.store) == [], 200, "the job's end", every=0.3)
    if rig.report("m") is not None:
        return True, "the cancelled job has published"
    command = cluster.submit("m")
    return command.wait(200) != 0 or "Resuming" not in command.err, rig.said(command)


rig.main(case)
