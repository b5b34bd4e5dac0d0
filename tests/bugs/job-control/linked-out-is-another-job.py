#!/usr/bin/python3
"""A command that spells `--out` through a link must find the job that spelt it directly: follow it, resume it, and
replace it with `--fresh`. --control: there is no link."""

import os

from rig.jobs_rig import CONTROL, main, until


def case(r):
    r.days(1, 100000)
    os.mkdir(r.path("models"))
    os.symlink("models", r.path("link"))
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    other = "models/m" if CONTROL else "link/m"

    def train(out, *more):
        slow = ["--format", "criteo", "--step-rows", 10, "--workers", 2, "--epochs", 50]
        return r.start(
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
        return [(job["job"], job["state"]) for job in r.ask("jobs", store)]

    def after(command):
        until("the command's first words", lambda: command.err.strip())
        until("a job", jobs)
        return jobs()

    train("models/m")
    r.await_rows(store)
    first = jobs()
    if (now := after(train(other))) != first:
        return True, f"the same command did not follow {first}: {now}"
    r.must("cancel", "--store", store)
    if (now := after(train(other)))[0][0] != first[0][0]:
        return True, f"the same command did not resume {first}: {now}"
    r.await_rows(store)
    train(other, "--fresh", "--priority", 1)
    until("the fresh job", lambda: jobs() and first[0][0] != jobs()[0][0])
    return len(jobs()) != 1, f"--fresh left {jobs()}"


main(case)
