#!/usr/bin/python3
"""The agents' --store-login file gets a wrong password, and the master is preempted. While one master
after another is refused, `status` and the job's command must say so. --control keeps the password."""

import os
import signal
import subprocess
import time
from pathlib import Path

import rig
from rig import CONTROL, main, until

USERS = "user add root:pw; role add root; user grant-role root root; auth enable"


def case():
    rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
    (member,) = rig.Etcd().addresses
    for words in USERS.split(";"):
        command = ["etcdctl", "--endpoints", member, *words.split()]
        subprocess.run(command, capture_output=True, check=True)
    for name in ["agents-login", "login"]:
        Path(rig.path(name)).write_text("root:pw")
    store, login = f"etcd://{member}", ["--store-login", rig.path("login")]
    for name in "abc":
        rig.agent(store, name, "--store-login", rig.path("agents-login"))
    command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
    command += ["--out", "model", "--workers", 1, "--step-rows", 100, "--epochs", 20000]
    job = rig.start(*command, "--store", store, *login)

    def running():
        status = rig.ask("status", store, *login)
        return status if status and status["state"] == "running" else None

    master = until(running, 40, "the job", every=0.1)["master"]["pid"]
    if not CONTROL:
        Path(rig.path("agents-login")).write_text("root:wrong")
    os.kill(master, signal.SIGKILL)
    end = time.monotonic() + 40
    while time.monotonic() < end:
        status = rig.run("status", "--store", store, *login)
        if status.code == 0 or all(
            "password" in said and "no master" in said for said in [status.last, job.last]
        ):
            return False, status.last or "a master answers"
        time.sleep(0.5)
    return True, f"status says {status.last!r}, and the command {job.last!r}"


main(case)
