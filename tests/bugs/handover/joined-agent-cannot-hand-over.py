#!/usr/bin/python3
"""Servers' agents have --join, and etcd is closed to them. One is drained while the job is
cancelled. The job must resume. --control drains it while the job runs."""

import shutil
import signal
import socket
import time

import rig
from rig import CONTROL, CannotJudge, free_port, main, until


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    store = rig.Etcd().url
    port = free_port()
    rig.agents(store, 1, "--roles", "master,worker", "--ports", f"{port}-{port + 20}", prefix="m")
    firewall = socket.socket()  # Bound and not listening, so it refuses every connection.
    firewall.bind(("127.0.0.1", 0))
    closed = f"etcd://127.0.0.1:{firewall.getsockname()[1]}"

    def add(*names):
        wanted = len(rig.ask("agents", store)) + len(names)
        options = ["--roles", "server", "--join", f"127.0.0.1:{port}", "--drain-seconds", 8]
        started = [rig.agent(closed, name, *options) for name in names]
        until(lambda: len(rig.ask("agents", store) or []) >= wanted, 40, "the agents", every=0.1)
        return started

    old = add("a", "b", "c")[0]
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 100]
    command += ["--servers", 3, "--replicas", 2, "--epochs", 5000]
    job = rig.start(*command)
    rig.await_rows(store)
    add("spare")

    def drain():
        old.send_signal(signal.SIGTERM)
        if old.wait() != 0:
            raise CannotJudge("the drain failed: " + old.last)
        shutil.rmtree(rig.path("a"))

    if CONTROL:
        drain()
    rig.must("cancel", "--store", store)
    job.wait()
    if not CONTROL:
        drain()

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
    return True, f"the job stands still: {status.get('explanation')}. The agent said: {old.last}"


main(case)
