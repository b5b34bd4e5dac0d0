#!/usr/bin/python3
"""A machine drains with 60 s of notice, the job is cancelled, and the machine's replacement arrives
2 s later. The job must resume. --control cancels before the notice. --suspend suspends instead."""

import shutil
import signal
import sys
import time

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    store = rig.Etcd().url
    rig.agents(store, 1, "--roles", "master,worker", prefix="head")
    options = ["--roles", "server", "--drain-seconds", 60]
    old = rig.agents(store, 3, *options)[0]
    count = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    count += ["--store", store, "--workers", 2, "--step-rows", 100, "--epochs", 5000]
    command = [*count, "--out", "model", "--servers", 3, "--replicas", 2]
    job = rig.start(*command)
    rig.await_rows(store)
    suspends = "--suspend" in sys.argv

    def stop():
        if suspends:
            rig.start(*count, "--out", "urgent", "--servers", 2, "--replicas", 2, "--priority", 5)
            until(lambda: "suspended" in job.err, 40, "the suspension", every=0.1)
        else:
            rig.must("cancel", "--store", store)
            job.wait()

    if CONTROL:
        stop()
    old.send_signal(signal.SIGTERM)
    noticed = time.monotonic()
    time.sleep(2)
    if not CONTROL:
        stop()
    time.sleep(2)
    rig.agent(store, "new", *options)
    if old.wait() != 0:
        raise CannotJudge("the drain failed: " + old.last)
    stayed = time.monotonic() - noticed
    shutil.rmtree(rig.path("agent0"))

    if suspends:
        rig.must("cancel", "--store", store)
    else:
        job = rig.start(*command)
        until(lambda: "Resuming" in job.err, 40, "the resumption", every=0.1)
    base, status, end = None, {}, time.monotonic() + 25
    while time.monotonic() < end and job.code is None:
        status = rig.ask("status", store) or status
        if status.get("state") == "running" and "ing job " + status["job"] in job.err:
            base = base or status["rows_trained"]
            if status["rows_trained"] > base + 30000:
                return False, "the job trains again"
        time.sleep(0.5)
    return True, f"the agent left within {stayed:.0f} s, and now: {status.get('explanation')}"


main(case)
