#!/usr/bin/python3
"""etcd's snapshot is taken as a job starts, and the job is cancelled before it has servers. After a
restore it runs and publishes.

--control: the job has trained before it is cancelled."""

import time

import rig


def case():
    cluster = rig.Tenants()
    cluster.add_agents(3, "a")
    if rig.CONTROL:
        cluster.train("m")
    else:
        cluster.submit("m")
    job = cluster.listed("m")["job"]
    cluster.etcd.save("snapshot")
    rig.must("cancel", "--store", cluster.store, job)
    time.sleep(3)
    cluster.etcd.restore("snapshot")
    rig.write("end", "")
    rig.until(lambda: rig.ask("jobs", cluster.store) == [], 200, "the job's end", every=0.3)
    (ended,) = rig.ask("jobs", cluster.store, "--all")
    return rig.report("m") is not None, f"the cancelled job has {ended['state']}"


rig.main(case)
