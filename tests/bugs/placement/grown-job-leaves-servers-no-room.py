#!/usr/bin/python3
"""A job with a range of workers fills the memory of its spare machines with tasks that it does not
need. One server's machine is lost, and then two at once. No task makes room for a successor, so
the first loss leaves two copies for good, and the second would stop the job.
--control: the job is fixed at its fewest workers."""

import functools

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
    # A task finishes its splits before it leaves, so each takes only about two seconds.
    for index in range(500):
        rig.write_rows(f"logs/{index}.csv", ["click", "ad"], [(n % 2, n) for n in range(3)])
    rig.write("job.toml", JOB)
    store, program = rig.Etcd().url, worker_command(WORKER)
    rig.agents(store, 1, "--roles", "master")
    options = ["--roles", "server,worker", "--memory", MEMORY, *program]
    agents = {name: rig.agent(store, name, *options) for name in "abcdef"}
    command = ["run", "job.toml", "--data", "logs", "--format", "csv", "--label", "click"]
    command += ["--epochs", 100, "--servers", 3, "--workers", 1 if CONTROL else "1..9"]
    rig.start(*command, "--store", store, "--agents", 7, "--out", "model")

    def status():
        return rig.ask("status", store) or {"tasks": []}

    def has_grown():
        now = status()
        return sum(task["steps"] > 0 for task in now["tasks"]) >= (1 if CONTROL else 9) and now

    def lose(servers):
        for lost in servers:
            next(agents[it] for it in agents if lost["state_dir"].startswith(rig.path(it))).kill()

    def whole_again(servers):
        now = status()
        moved = (now["servers"][lost["id"]]["attempt"] > lost["attempt"] for lost in servers)
        return now["tasks"] and all(moved) and not now["degraded_shards"]

    now = rig.until(has_grown, 120, "all tasks", 0.2)
    for servers in (now["servers"][:1], now["servers"][1:]):
        lose(servers)
        if not rig.wait_for(functools.partial(whole_again, servers), 60, 0.2):
            return True, f"shards lack a copy since the loss of {len(servers)} at once"
    return False, "every server was replaced"


main(case)
