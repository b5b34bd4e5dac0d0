#!/usr/bin/python3
"""The agents of a cluster with a cancelled job are restarted once without their prefix, where another cluster
has since run a job, and then with it again. The job must still resume. --control keeps the prefix."""

import glob
import signal
import time

from rig.jobs_rig import CONTROL, main


def case(r):
    r.days(2, 100000)
    default = "etcd://" + r.etcd()[0]
    ads = default + "/ads"
    agents = r.agents(ads, 3, prefix="ads")
    r.agents(default, 3, prefix="other")
    command = [
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--store",
        ads,
        "--workers",
        2,
        "--step-rows",
        10,
    ]
    p = r.start(*command)
    saved = r.await_rows(ads, 20000)["rows_trained"]
    r.must("cancel", "--store", ads)
    p.wait()
    r.must(
        "train",
        "--data",
        "days/2/train",
        "--format",
        "criteo",
        "--out",
        "other-model",
        "--store",
        default,
    )
    for store in (ads if CONTROL else default, ads):
        for agent in agents:
            agent.signal(signal.SIGTERM)
            agent.wait()
        agents = [r.agent(store, f"ads{i}") for i in range(3)]
        time.sleep(3)
    left = len(glob.glob(r.path("ads*", "servers", "*", "*")))
    again = r.run(*command, seconds=120)
    return again.code != 0, (
        f"the job had saved {saved} rows; {left} of 3 servers' folders remained, "
        f"and its resume exited {again.code}: {again.last}"
    )


main(case)
