#!/usr/bin/python3
"""A job of 20 servers is cancelled, and one of three delegates, which holds no replica,
falls silent. The servers' machines drain together, with the default notice, beside 20 free ones.
Each must hand over its few kilobytes, so that the job resumes.

--control leaves the delegate alone. --spare adds a fourth agent that may take its seat."""

import signal
import sys
import time

import rig
from rig import CONTROL, CannotJudge, main, until

SERVERS = 20


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    store = rig.Etcd().url
    heads = rig.agents(store, 3, "--roles", "master,worker", prefix="head")
    old = rig.agents(store, SERVERS, "--roles", "server")
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--store", store, "--workers", 2, "--step-rows", 500, "--epochs", 5000]
    command += ["--out", "model", "--servers", SERVERS]
    job = rig.start(*command)
    rig.await_rows(store)
    rig.must("cancel", "--store", store)
    job.wait()
    if "--spare" in sys.argv:
        rig.agents(store, 1, "--roles", "master,worker", prefix="spare")
    rig.agents(store, SERVERS, "--roles", "server", prefix="new")
    time.sleep(1)
    if not CONTROL:
        heads[2].send_signal(signal.SIGSTOP)
    for agent in old:
        agent.send_signal(signal.SIGTERM)
    noticed = time.monotonic()
    for agent in old:
        agent.wait()
    moved = sum("has moved" in agent.err for agent in old)
    saw = f"{moved} of {SERVERS} servers moved in {time.monotonic() - noticed:.0f} s"
    heads[2].send_signal(signal.SIGCONT)

    job = rig.start(*command)
    until(lambda: "Resuming" in job.err, 40, "the resumption", every=0.1)
    seen, status, end = set(), {}, time.monotonic() + 15
    while time.monotonic() < end and job.code is None:
        status = rig.ask("status", store) or status
        seen.add(status.get("rows_trained"))
        if len(seen) >= 6:
            return False, saw + ", and the job trains again"
        time.sleep(0.5)
    if moved == SERVERS:
        raise CannotJudge(f"{saw}, yet: {status.get('explanation')}")
    return True, f"{saw}, and now: {status.get('explanation')}"


main(case)
