#!/usr/bin/python3
"""Two jobs ran side by side, and the later one was cancelled, to be resumed. `cancel` ends the other.
`cancel --discard` then deletes the saved steps of the job that started last, and not of that one.
--control: the jobs ran one after the other."""

import rig
from rig import CONTROL, main


def case():
    cluster = rig.Tenants()
    cluster.add_agents(6, "agent")
    if not CONTROL:
        cluster.train("unwanted")
    wanted = cluster.train("wanted")["job"]
    cluster.cancel("wanted")
    if CONTROL:
        cluster.train("unwanted")
    rig.must("cancel", "--store", cluster.store)
    discard = rig.run("cancel", "--discard", "--store", cluster.store)
    resumable = {job["job"]: job["resumable"] for job in rig.ask("jobs", cluster.store, "--all")}
    return not resumable[wanted] or (CONTROL and discard.code != 0), discard.text


main(case)
