#!/usr/bin/python3
"""Two clusters with their own prefix and agents share a machine, the default secret and a --ports range.
A's master dies with its agent, and B's next master takes the port. `status` for A must not show B's job.
--control gives B other ports."""

import os
import signal

import rig
from rig import CONTROL, main


def case():
    rig.days(2, 200000)
    etcd = rig.Etcd().addresses[0]
    a, b = f"etcd://{etcd}/a", f"etcd://{etcd}/b"
    ports = "23100-23102"
    boss = rig.agents(a, 1, "--roles", "master", "--ports", ports, prefix="a-master")[0]
    rig.agents(
        b, 1, "--roles", "master", "--ports", "23110-23112" if CONTROL else ports, prefix="b-master"
    )
    rig.agents(a, 3, "--roles", "server,worker", prefix="a")
    rig.agents(b, 3, "--roles", "server,worker", prefix="b")
    common = ["--format", "criteo", "--step-rows", 5]
    rig.start(
        "train", "--data", "days/1/train", "--out", "model-a", "--store", a, "--workers", 2, *common
    )
    before = rig.await_rows(a, 50000)
    boss.kill()
    rig.start(
        "train",
        "--data",
        "days/2/train",
        "--out",
        "model-b",
        "--store",
        b,
        "--workers",
        3,
        "--epochs",
        20,
        *common,
    )
    for _ in range(15):  # A master picks any free port of the range.
        pid = rig.await_rows(b)["master"]["pid"]
        after = rig.ask("status", a)
        if after:
            break
        os.kill(pid, signal.SIGKILL)
    if after is None:
        return False, "status for A fails while A has no master"

    def clocks(s):
        return [t["clocks"][0] for t in s["tasks"]]

    fell = any(new < old for old, new in zip(clocks(before), clocks(after), strict=False))
    return fell or len(after["tasks"]) != 2, (
        f"status for A showed clocks {clocks(before)} and {before['rows_trained']} rows, "
        f"and then clocks {clocks(after)} and {after['rows_trained']} rows, with exit 0"
    )


main(case)
