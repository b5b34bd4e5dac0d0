#!/usr/bin/python3
"""`cancel` names a job that `jobs` lists as waiting, and whose command waits for a fourth agent.
Once cancel has succeeded, the job must not publish. --control cancels it while it waits behind a job."""

import time

from rig.jobs_rig import CONTROL, main, until


def case(r):
    r.days(2, 100000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    common = ["--format", "criteo", "--store", store]
    if CONTROL:
        r.start(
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
        r.await_rows(store)
    p = r.start("train", "--data", "days/1/train", "--out", "model", *common, "--agents", 4)
    until("the wait", lambda: "Waiting for" in p.err)
    waiting = until(
        "its listing", lambda: [j for j in r.ask("jobs", store) if j["state"] == "waiting"]
    )
    cancel = r.run("cancel", waiting[0]["job"], "--store", store)
    time.sleep(2)
    r.agent(store, "late")
    p.wait()
    published = r.report("model") is not None
    return cancel.code == 0 and published, (
        f"cancel exited {cancel.code} ({cancel.out.strip()}); train then exited {p.code}, "
        f"and {'published its model' if published else 'published nothing'}"
    )


main(case)
