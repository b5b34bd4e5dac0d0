"""Agents of the release before this one."""

import os

import rig


def old_cluster():
    """The options that run a job on three agents. With --control they are of this release."""
    program = rig.NIGHTJAR if rig.CONTROL else os.environ.get("NIGHTJAR_PREVIOUS")
    if not program:
        rig.give_up("NIGHTJAR_PREVIOUS must name the program of commit a77cfe63")
    store = rig.Etcd().url
    for n in range(3):
        rig.start(
            "agent",
            "--store",
            store,
            "--state",
            rig.path(f"agent{n}"),
            "--cores",
            2,
            program=program,
        )
    rig.wait_for(lambda: len(rig.ask("agents", store) or []) == 3, 10)
    return ["--store", store, "--agents", 3, "--deadline", "40s"]
