#!/usr/bin/python3
"""Two machines (network namespaces; needs root). The agent on etcd's own machine is given
etcd://localhost:2379, the others its address, and it runs the master. The job must run, or be
refused with the cause. --control gives every agent the address."""

import contextlib
import subprocess
import time

import rig
from rig import CONTROL, NIGHTJAR, CannotJudge, main, until


def case():
    def sh(line):
        subprocess.run(line, shell=True, check=True)

    other = rig.spawn(["unshare", "--net", "sleep", "170"]).pid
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
    rig.days(1, 50000)
    rig.spawn(
        [
            "etcd",
            "--data-dir",
            rig.path("etcd"),
            "--listen-client-urls",
            "http://0.0.0.0:2379",
            "--advertise-client-urls",
            "http://10.9.0.1:2379",
        ]
    )
    store = "etcd://10.9.0.1:2379"
    until(lambda: rig.ask("agents", store) is not None, 40, "etcd", every=0.1)
    near = rig.agent(store if CONTROL else "etcd://localhost:2379", "near")
    for n in range(3):
        rig.spawn(
            [
                *there,
                NIGHTJAR,
                "agent",
                "--store",
                store,
                "--state",
                rig.path(f"far{n}"),
                "--cores",
                2,
                "--roles",
                "server,worker",
            ]
        )
    # Only a delegate that can be reached lists agents, so the list may stay short.
    with contextlib.suppress(CannotJudge):
        until(lambda: len(rig.ask("agents", store) or []) == 4, 10, "the agents", every=0.1)
    p = rig.start(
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
