#!/usr/bin/python3
"""An agent has --join and no --host, on a network from which etcd has no route. It must join the
cluster, as it did before. --control gives it the route. Needs root."""

import os
import subprocess
import sys

import rig
from rig import CONTROL, NIGHTJAR, CannotJudge, main, until

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--uts", *sys.argv], dict(os.environ, INSIDE="1"))


def ip(commands, *inside):
    subprocess.run([*inside, "ip", "-b", "-"], input=commands, text=True, check=True)


def case():
    far = rig.spawn(["unshare", "--net", "sh", "-c", "echo up; exec sleep 100"])
    until(lambda: far.out, 40, "the other machine", every=0.1)
    there = ["nsenter", f"--net=/proc/{far.pid}/ns/net"]
    ip(
        f"link set lo up\naddr add 10.8.0.1/32 dev lo\nlink add v0 type veth peer name v1 netns "
        f"{far.pid}\naddr add 10.9.0.1/24 dev v0\nlink set v0 up\n"
    )
    route = "route add 10.8.0.1 via 10.9.0.1\n" if CONTROL else ""
    ip("link set lo up\naddr add 10.9.0.2/24 dev v1\nlink set v1 up\n" + route, *there)
    subprocess.run(["hostname", "10.9.0.2"], check=True)  # A name that every machine resolves.
    url = "http://10.8.0.1:2379"
    urls = ["--listen-client-urls", url, "--advertise-client-urls", url]
    rig.spawn(["etcd", "--data-dir", rig.path("etcd"), *urls])
    store = "etcd://10.8.0.1:2379"
    rig.agents(store, 1, "--host", "10.9.0.1", "--ports", "7000-7020")
    options = ["--state", rig.path("far"), "--roles", "worker", "--join", "10.9.0.1:7000"]
    agent = rig.spawn([*there, NIGHTJAR, "agent", "--store", store, *options])
    try:
        until(lambda: len(rig.ask("agents", store) or []) == 2, 20, "the agent", every=0.1)
    except CannotJudge:
        return True, "the agent never joins: " + agent.last
    return False, "the agent joined"


main(case)
