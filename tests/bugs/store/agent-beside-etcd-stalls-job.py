#!/usr/bin/python3
"""Two machines (network namespaces; needs root). The agent on etcd's own machine is given
etcd://localhost:2379, the others its address, and it runs the master. The job must run, or be
refused with the cause. --control gives every agent the address."""

import contextlib
import os
import subprocess
import sys
import time

from rig.jobs_rig import CONTROL, NJ, CannotJudge, main, until

if "INSIDE" not in os.environ:
    if os.geteuid() != 0:
        print("cannot judge: needs root")
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, INSIDE="1")
    )


def case(r):
    def sh(line):
        subprocess.run(line, shell=True, check=True)

    other = r.spawn(["unshare", "--net", "sleep", "170"]).p.pid
    time.sleep(0.5)
    there = ["nsenter", "--target", str(other), "--net"]
    sh(
        f"ip link set lo up && ip link add v0 type veth peer name v1 netns {other} && "
        "ip addr add 10.9.0.1/24 dev v0 && ip link set v0 up"
    )
    sh(
        " ".join(there)
        + " sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev v1 && ip link set v1 up'"
    )
    r.days(1, 50000)
    r.spawn(
        [
            "etcd",
            "--data-dir",
            r.path("etcd"),
            "--listen-client-urls",
            "http://0.0.0.0:2379",
            "--advertise-client-urls",
            "http://10.9.0.1:2379",
        ]
    )
    store = "etcd://10.9.0.1:2379"
    until("etcd", lambda: r.ask("agents", store) is not None)
    near = r.agent(store if CONTROL else "etcd://localhost:2379", "near")
    for n in range(3):
        r.spawn(
            [
                *there,
                NJ,
                "agent",
                "--store",
                store,
                "--state",
                r.path(f"far{n}"),
                "--cores",
                2,
                "--roles",
                "server,worker",
            ]
        )
    # Only a candidate that can be reached lists agents, so the list may stay short.
    with contextlib.suppress(CannotJudge):
        until("the agents", lambda: len(r.ask("agents", store) or []) == 4, 10)
    p = r.start(
        "train", "--data", "days/1/train", "--format", "criteo", "--out", "model", "--store", store
    )
    began = time.monotonic()
    while p.code is None and near.code is None and time.monotonic() < began + 60:
        time.sleep(0.5)
    named = "--host" in p.err or (near.code is not None and "--host" in near.err)
    return (
        p.code != 0 and not named,
        f"after {time.monotonic() - began:.0f} s: exit {p.code}, {p.last}",
    )


main(case)
