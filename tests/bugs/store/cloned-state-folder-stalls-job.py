#!/usr/bin/python3
"""Two machines start from an image in which an agent has once run, so their state folders are copies.
The job must run, or one of the agents be refused. --control gives them empty folders."""

import shutil
import signal
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 50000)
    store = rig.Etcd().url
    image = rig.agents(store, 1, prefix="image")[0]
    image.send_signal(signal.SIGTERM)
    image.wait()
    for n in range(3):  # Nothing lists them until a delegate runs.
        rig.agent(store, f"agent{n}", "--roles", "server,worker")
    copies = []
    for name in ("copy1", "copy2"):
        if not CONTROL:
            shutil.copytree(rig.path("image0"), rig.path(name))
        copies.append(rig.agent(store, name))
    time.sleep(2)
    p = rig.run(
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--store",
        store,
        "--workers",
        2,
        "--step-rows",
        20,
        "--deadline",
        "45s",
    )
    status = rig.ask("status", store) or {}
    if p.code != 0 and "deadline" not in p.last:
        # A refusal must lead to the copies, and not ask for agents that are running.
        named = any(copy.code for copy in copies) or "same name" in p.last
        return not named, f"train refused: {p.last}"
    masters = status.get("master", {}).get("attempt")
    return (
        p.code != 0,
        f"train exited {p.code} after {status.get('rows_trained')} rows and {masters} masters",
    )


main(case)
