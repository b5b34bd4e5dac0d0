#!/usr/bin/python3
"""Five servers lose three of five machines, one by one. Two copies of each shard fit on the two
that are left, so the job must go on. --control loses only two."""

import time

import rig
from rig import CONTROL, CannotJudge, main, until


class Ring:
    """Five servers with three replicas, on five machines."""

    def __init__(self):
        rig.must("generate", "clicks", "--out", "g", "--rows", 20000, "--test-rows", 2000)
        self.store, self.agents = rig.Etcd().url, {}
        rig.agents(self.store, 1, "--roles", "master,worker")
        for n in range(2, 7):
            self.add(f"127.0.0.{n}")
        self.command = ["train", "--data", "g/train", "--format", "criteo", "--model", "count"]
        self.command += ["--out", "model", "--store", self.store, "--workers", 2, "--servers", 5]
        self.command += ["--step-rows", 200, "--epochs", 20000]
        self.job = rig.start(*self.command)
        rig.await_rows(self.store)

    def add(self, host):
        options = ["--roles", "server", "--host", host, "--drain-seconds", 6]
        self.agents[host] = rig.agent(self.store, host, *options)
        until(
            lambda: host + "-" in rig.run("agents", "--store", self.store).out,
            40,
            "the agent",
            every=0.1,
        )

    def status(self):
        return until(lambda: rig.ask("status", self.store), 40, "status", every=0.1)

    def hosts(self):
        return [server["host"] for server in self.status()["servers"]]

    def goes_on(self, seconds=22):
        time.sleep(3)
        seen, end = set(), time.monotonic() + seconds
        while time.monotonic() < end:
            seen.add(self.status()["rows_trained"])
            if len(seen) >= 5:
                return True
            time.sleep(0.5)
        return False

    def lose(self, host):
        self.agents.pop(host).kill()
        if not self.goes_on():
            raise CannotJudge("the job stopped early: " + self.status()["explanation"])


def case():
    ring = Ring()
    hosts = ring.hosts()
    first, second, third = hosts[0], hosts[1], hosts[3]
    ring.lose(first)
    ring.lose(second)
    if not CONTROL:
        ring.agents[third].kill()
    if ring.goes_on(25):
        return False, "the job goes on"
    return True, f"servers on {ring.hosts()}: {ring.status()['explanation']}"


main(case)
