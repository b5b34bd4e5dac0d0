#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A job with a range of workers loses the machine of four of its five tasks. All four are started
on the other machine to finish their splits, though that has memory for only two workers.
--control: it has memory for eight."""

import rig
from rig import CONTROL, main
from rig.processes import worker_command

WORKER_MIB = 64  # What the master allows for a worker with small steps.
# It stops reading inside its first split, so that no task can finish before it is counted.
WORKER = """
import time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1):
    if feed.redoing or task.step < 3:
        feed.read()
    task.push(task.route(0, [0]), [1])
    task.commit(feed.end_step())
    time.sleep(0.05)
task.finish()
"""


def case():
    fit = 8 if CONTROL else 2
    for index in range(100):
        rig.write_rows(f"logs/{index}.csv", ["click", "ad"], [(n % 2, n) for n in range(200)])
    rig.write("job.toml", '[[matrix]]\nname = "w"\nrule = "count"\n')
    store, program = rig.Etcd().url, worker_command(WORKER)
    rig.agents(store, 3, "--roles", "master,server")
    memory = f"{fit * WORKER_MIB}MiB"
    rig.agent(store, "kept", "--roles", "worker", "--memory", memory, *program, cores=1)
    lost = rig.agent(store, "lost", "--roles", "worker", *program, cores=4)
    command = ["run", "job.toml", "--data", "logs", "--format", "csv", "--label", "click"]
    rig.start(*command, "--workers", "1..5", "--store", store, "--agents", 5, "--out", "model")

    def tasks():
        return (rig.ask("status", store) or {}).get("tasks", [])

    def lodged():
        return sum(t["leaving"] and t["pid"] not in [None, 0, *before] for t in tasks())

    rig.until(lambda: sum(task["steps"] > 3 for task in tasks()) == 5, 120, "five tasks", 0.2)
    before = [task["pid"] for task in tasks()]
    lost.kill()
    rig.until(lodged, 120, "a leaving task on the other machine", 0.2)
    overfull = rig.wait_for(lambda: 1 + lodged() > fit, 30, 0.2)
    return overfull, f"{1 + lodged()} workers run where {fit} fit"


main(case)
