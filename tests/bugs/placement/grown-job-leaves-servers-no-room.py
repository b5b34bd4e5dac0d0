#!/usr/bin/python3
"""A job with a range of workers fills the memory of its spare machines with tasks that it does not
need. Two servers' machines are lost, and no task makes room for their successors. So the job
stands still for good, on one copy.
--control: the job is fixed at its fewest workers."""

import rig
from rig import CONTROL, main
from rig.processes import worker_command

# A machine has memory for two workers of 64 MiB, or for one and a server of 48 MiB.
MEMORY = "140MiB"
JOB = '[[matrix]]\nname = "w"\nrule = "count"\nsize = 5000000\n'
WORKER = """
import time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1):
    feed.read()
    task.push(task.route(0, [0]), [1])
    task.commit(feed.end_step())
    time.sleep(0.1)
task.finish()
"""


def case():
    for index in range(2000):
        rig.write_rows(f"logs/{index}.csv", ["click", "ad"], [(n % 2, n) for n in range(20)])
    rig.write("job.toml", JOB)
    store, program = rig.Etcd().url, worker_command(WORKER)
    rig.agents(store, 1, "--roles", "master")
    options = ["--roles", "server,worker", "--memory", MEMORY, *program]
    agents = {name: rig.agent(store, name, *options) for name in "abcde"}
    command = ["run", "job.toml", "--data", "logs", "--format", "csv", "--label", "click"]
    command += ["--servers", 3, "--workers", 1 if CONTROL else "1..8"]
    rig.start(*command, "--store", store, "--agents", 6, "--out", "model")

    def status():
        return rig.ask("status", store) or {"tasks": []}

    def has_grown():
        now = status()
        return sum(task["steps"] > 0 for task in now["tasks"]) >= (1 if CONTROL else 7) and now

    def is_whole_again():
        now = status()
        return (
            now["tasks"]
            and now["servers"][1]["attempt"] > lost["attempt"]
            and not now["degraded_shards"]
        )

    for lost in rig.until(has_grown, 120, "all tasks", 0.2)["servers"][:2]:
        next(agents[name] for name in agents if lost["state_dir"].startswith(rig.path(name))).kill()
    whole = rig.wait_for(is_whole_again, 60, 0.2)
    return not whole, f"{status()['degraded_shards']} shards lack a copy"


main(case)
