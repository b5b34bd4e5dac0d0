#!/usr/bin/python3
"""An operator takes a snapshot of etcd, and at once cancels a running job. After a restore, the job
runs on and publishes.

--control: 10 s pass between the snapshot and the cancellation."""

import time

import rig


def case():
    cluster = rig.Tenants()
    cluster.add_agents(3, "a")
    job = cluster.train("m")["job"]
    cluster.etcd.save("snapshot")
    time.sleep(10 * rig.CONTROL)
    rig.must("cancel", "--store", cluster.store, job)
    time.sleep(3)
    cluster.etcd.restore("snapshot")
    rig.write("end", "")
    rig.until(lambda: rig.ask("jobs", cluster.store) == [], 200, "the job's end", every=0.3)
    (ended,) = rig.ask("jobs", cluster.store, "--all")
    return rig.report("m") is not None, f"the cancelled job has {ended['state']}"


rig.main(case)
