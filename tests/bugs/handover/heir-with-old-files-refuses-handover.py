#!/usr/bin/python3
"""A machine reboots, and is back only after the job was cancelled. The machine that took its server
is then drained, and must hand its files to the first, the only one without the other copy.
The job must resume. --control: the first machine returns with an empty disk."""

import shutil
import signal
import time
from pathlib import Path

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    store = rig.Etcd().url
    rig.agents(store, 1, "--roles", "master,worker", prefix="head")
    options = ["--roles", "server", "--drain-seconds", 8]
    first = rig.agents(store, 2, *options)[0]
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 100]
    command += ["--servers", 2, "--replicas", 2, "--epochs", 5000]
    job = rig.start(*command)
    rig.await_rows(store)
    spare = rig.agents(store, 1, *options, prefix="spare")[0]
    first.kill()

    def is_whole():
        status = rig.ask("status", store)
        moved = list(Path(rig.path("spare0")).glob("servers/*/[0-9]"))
        return moved and status and status["degraded_shards"] == 0

    until(is_whole, 40, "the successor", every=0.1)
    time.sleep(2)
    rig.must("cancel", "--store", store)
    job.wait()
    if CONTROL:
        shutil.rmtree(rig.path("agent0", "servers"))
    rig.agent(store, "agent0", *options)
    until(lambda: len(rig.ask("agents", store) or []) == 4, 40, "the machine's return", every=0.1)
    time.sleep(1)
    spare.send_signal(signal.SIGTERM)
    if spare.wait() != 0:
        raise CannotJudge("the drain failed: " + spare.last)
    if "it has other files" in spare.last:  # A twin of the other copy may still save the job.
        return True, f"the drain left its files behind: {spare.last}"
    shutil.rmtree(rig.path("spare0"))

    again = rig.start(*command)
    until(lambda: "Resuming" in again.err, 40, "the resumption", every=0.1)
    base, status, end = None, {}, time.monotonic() + 25
    while time.monotonic() < end and again.code is None:
        status = rig.ask("status", store) or status
        if status.get("state") == "running":
            base = base or status["rows_trained"]
            if status["rows_trained"] > base + 30000:
                return False, "the job trains again"
        time.sleep(0.5)
    return True, f"the job stands still: {status.get('explanation')}. The agent said: {spare.last}"


main(case)
