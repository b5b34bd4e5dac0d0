#!/usr/bin/python3
"""Two of five machines are lost, so two peers share one. The job is cancelled, and that machine is
drained and replaced. The job must resume. --control replaces it while the job runs."""

import shutil
import signal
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
    for host in ring.hosts()[2:4]:
        ring.lose(host)
    hosts, pairs = ring.hosts(), [s["in_sync"] for s in ring.status()["shards"]]
    # A machine's first server is handed over, so its second must be one of only two copies.
    seconds = [n for pair in pairs if len(pair) == 2 for n in pair if hosts[n] in hosts[:n]]
    if not seconds:
        raise CannotJudge("no such peers share a machine")
    shared = hosts[seconds[0]]
    if not CONTROL:
        rig.must("cancel", "--store", ring.store)
        ring.job.wait()
    ring.add("127.0.0.7")
    old = ring.agents[shared]
    old.send_signal(signal.SIGTERM)
    if old.wait() != 0:
        raise CannotJudge("the drain failed: " + old.last)
    shutil.rmtree(rig.path(shared))
    if not CONTROL:
        again = rig.start(*ring.command)
        until(lambda: "Resuming" in again.err, 40, "the resumption", every=0.1)
    if ring.goes_on(16):
        return False, "the job trains again"
    return True, f"{ring.status()['explanation']}. The agent said: {old.last}"


main(case)
