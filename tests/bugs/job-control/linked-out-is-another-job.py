#!/usr/bin/python3
"""A command that spells `--out` through a link must find the job that spelt it directly: follow it, resume it, and
replace it with `--fresh`. --control: there is no link."""

import os

import rig
from rig import CONTROL, main, until


def case():
    rig.days(1, 100000)
    os.mkdir(rig.path("models"))
    os.symlink("models", rig.path("link"))
    store = rig.Etcd().url
    rig.agents(store, 3)
    other = "models/m" if CONTROL else "link/m"

    def train(out, *more):
        slow = ["--format", "criteo", "--step-rows", 10, "--workers", 2, "--epochs", 50]
        return rig.start(
            "train",
            "--data",
            "days/1/train",
            "--init",
            out,
            "--out",
            out,
            "--store",
            store,
            *slow,
            *more,
        )

    def jobs():
        return [(job["job"], job["state"]) for job in rig.ask("jobs", store)]

    def after(command):
        until(lambda: command.err.strip(), 40, "the command's first words", every=0.1)
        until(jobs, 40, "a job", every=0.1)
        return jobs()

    train("models/m")
    rig.await_rows(store)
    first = jobs()
    if (now := after(train(other))) != first:
        return True, f"the same command did not follow {first}: {now}"
    rig.must("cancel", "--store", store)
    if (now := after(train(other)))[0][0] != first[0][0]:
        return True, f"the same command did not resume {first}: {now}"
    rig.await_rows(store)
    train(other, "--fresh", "--priority", 1)
    until(lambda: jobs() and first[0][0] != jobs()[0][0], 40, "the fresh job", every=0.1)
    return len(jobs()) != 1, f"--fresh left {jobs()}"


main(case)
