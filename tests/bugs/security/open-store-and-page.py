#!/usr/bin/python3
"""Whoever reaches an etcd without a login or certificate can delete a job's records. So an agent
must refuse one beyond loopback until its operator allows it. --control allows it at once."""

import os

import rig
from rig import CONTROL, main


def case():
    os.environ.pop("NIGHTJAR_ALLOW_OPEN_STORE", None)
    rig.call("ip", "address", "add", "10.7.0.1/32", "dev", "lo")
    etcd = rig.Etcd()
    rig.spawn(["socat", "TCP-LISTEN:2379,bind=10.7.0.1,fork", f"TCP:{etcd.addresses[0]}"])
    store = "etcd://10.7.0.1:2379"
    if not CONTROL:
        agent = rig.attempt("agent", "--store", store, "--state", "refused", seconds=30)
        if agent.code != 2 or "--allow-open-store" not in agent.err:
            return True, f"the agent's exit code is {agent.code}: {agent.last}"
    rig.agents(store, 1, "--allow-open-store")
    return False, "the agent joined once that was allowed"


main(case)
