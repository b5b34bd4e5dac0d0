#!/usr/bin/python3
"""The agents of a cluster with a cancelled job are restarted once without their prefix, where another cluster
has since run a job, and then with it again. The job must still resume. --control keeps the prefix."""

import glob
import signal
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(2, 100000)
    default = rig.Etcd().url
    ads = default + "/ads"
    agents = rig.agents(ads, 3, prefix="ads")
    rig.agents(default, 3, prefix="other")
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
    p = rig.start(*command)
    saved = rig.await_rows(ads, 20000)["rows_trained"]
    rig.must("cancel", "--store", ads)
    p.wait()
    rig.must(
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
            agent.send_signal(signal.SIGTERM)
            agent.wait()
        agents = [rig.agent(store, f"ads{i}") for i in range(3)]
        time.sleep(3)
    left = len(glob.glob(rig.path("ads*", "servers", "*", "*")))
    again = rig.run(*command, seconds=120)
    return again.code != 0, (
        f"the job had saved {saved} rows; {left} of 3 servers' folders remained, "
        f"and its resume exited {again.code}: {again.last}"
    )


main(case)
