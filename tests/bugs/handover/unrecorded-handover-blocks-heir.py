#!/usr/bin/python3
"""A draining agent delivers a cancelled job's server to the only spare machine, and dies before that is recorded.
It returns, and is drained again. The job must no longer need it. --control: the first drain is left out."""

import fcntl
import os
import shutil
import signal
from pathlib import Path

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    address = rig.Etcd().addresses[0]
    store = "etcd://" + address
    rig.agents(store, 1, "--roles", "master,worker", prefix="head")
    options = ["--roles", "server", "--drain-seconds", 15]
    first = rig.agents(store, 2, *options)[0]
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 100]
    command += ["--servers", 2, "--replicas", 2, "--epochs", 5000]
    job = rig.start(*command)
    rig.await_rows(store)
    rig.must("cancel", "--store", store)
    job.wait()
    rig.agents(store, 1, *options, prefix="spare")

    def servers_on(name):
        return list(Path(rig.path(name)).glob("servers/*/[0-9]"))

    if not CONTROL:
        # The heir syncs the job's folder under a lock, after the rename and before its receipt.
        folder = Path(rig.path("spare0", "servers", servers_on("agent0")[0].parent.name))
        folder.mkdir(parents=True)
        lock = os.open(folder, os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        first.send_signal(signal.SIGTERM)
        until(lambda: servers_on("spare0"), 40, "the delivery", every=0.1)
        first.kill()
        os.close(lock)
        if not servers_on("agent0"):
            raise CannotJudge("the move was recorded")
        first = rig.agent(store, "agent0", *options)
        until(lambda: "in the cluster" in first.err, 40, "the machine's return", every=0.1)
    first.send_signal(signal.SIGTERM)
    first.wait()
    if servers_on("agent0"):
        return True, "the drain left the server behind: " + first.last
    shutil.rmtree(rig.path("agent0"))
    rig.start(*command)
    rig.await_rows(store, rig.await_rows(store)["rows_trained"] + 30000)
    return False, "the server has moved, and the job trains again"


main(case)
