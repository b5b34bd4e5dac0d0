#!/usr/bin/python3
"""`cancel` names a job that `jobs` lists as waiting, and whose command waits for a fourth agent.
Once cancel has succeeded, the job must not publish. --control cancels it while it waits behind a job."""

import time

import rig
from rig import CONTROL, main, until


def case():
    rig.days(2, 100000)
    store = rig.Etcd().url
    rig.agents(store, 3)
    common = ["--format", "criteo", "--store", store]
    if CONTROL:
        rig.start(
            "train",
            "--data",
            "days/2/train",
            "--out",
            "other",
            *common,
            "--workers",
            2,
            "--step-rows",
            8,
        )
        rig.await_rows(store)
    p = rig.start("train", "--data", "days/1/train", "--out", "model", *common, "--agents", 4)
    until(lambda: "Waiting for" in p.err, 40, "the wait", every=0.1)
    waiting = until(
        lambda: [j for j in rig.ask("jobs", store) if j["state"] == "waiting"],
        40,
        "its listing",
        every=0.1,
    )
    cancel = rig.run("cancel", waiting[0]["job"], "--store", store)
    time.sleep(2)
    rig.agent(store, "late")
    p.wait()
    published = rig.report("model") is not None
    return cancel.code == 0 and published, (
        f"cancel exited {cancel.code} ({cancel.out.strip()}); train then exited {p.code}, "
        f"and {'published its model' if published else 'published nothing'}"
    )


main(case)
