#!/usr/bin/python3
"""A client of etcd that lacks the cluster's secret deletes a running job's keys. The job should still
publish. --control deletes nothing. Needs etcdctl."""

import rig
from rig import CONTROL, CannotJudge, main


def case():
    rig.days(1, 50000)
    etcd = rig.Etcd().addresses[0]
    store = f"etcd://{etcd}"
    rig.agents(store, 3)
    job = ["--data", "days/1/train", "--format", "criteo", "--workers", 2, "--step-rows", 20]
    train = rig.start("train", *job, "--out", "model", "--store", store, "--deadline", "60s")
    rig.await_rows(store)
    if not CONTROL:
        deletion = rig.spawn(["etcdctl", "--endpoints", etcd, "del", "", "--from-key"])
        if deletion.wait() != 0:
            raise CannotJudge(deletion.last)
    return train.wait() != 0, f"train exited {train.code}: {train.last}"


main(case)
