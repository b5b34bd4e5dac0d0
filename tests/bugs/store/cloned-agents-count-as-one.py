#!/usr/bin/python3
"""Five machines start from an image in which an agent has run: one that may run the master, and four
that may not. All must join, and none may take a new name when it merely restarts."""

import shutil
import signal

import rig
from rig import CannotJudge, main, until


def case():
    store = rig.Etcd().url
    image = rig.agents(store, 1, prefix="image")[0]
    image.send_signal(signal.SIGTERM)
    image.wait()

    def start(n):
        return rig.agent(store, f"copy{n}", "--roles", "server,worker" if n else "master")

    def names():
        return [open(rig.path(f"copy{n}", "name")).read() for n in range(5)]

    def all_are_listed():
        try:
            return until(
                lambda: len(rig.ask("agents", store) or []) == 5, 20, "the agents", every=0.1
            )
        except CannotJudge:
            return False

    for n in range(5):
        shutil.copytree(rig.path("image0"), rig.path(f"copy{n}"))
    copies = [start(n) for n in range(5)]
    if not all_are_listed():
        return True, f"{len(rig.ask('agents', store) or [])} of 5 agents are listed"
    before = names()
    for copy in copies:
        copy.kill()
    copies = [start(n) for n in range(5)]
    if not all_are_listed():
        return True, "some did not come back after a restart"
    return names() != before, f"the names were {before}, and are {names()}"


main(case)
