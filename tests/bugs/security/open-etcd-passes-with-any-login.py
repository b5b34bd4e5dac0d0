#!/usr/bin/python3
"""An agent joins an etcd that is open to all, beyond loopback, if its URL holds any login.

The operator made a user, but never ran `etcdctl auth enable`. So etcd asks nobody for a password,
and whoever reaches it can delete a job's records. The agent does not refuse it.

--control: authentication is enabled, and the agent must join.
"""

import os

import rig


def case():
    os.environ.pop("NIGHTJAR_ALLOW_OPEN_STORE", None)
    rig.call("ip", "address", "add", "10.7.0.1/32", "dev", "lo")
    etcd = rig.Etcd()
    rig.spawn(["socat", "TCP-LISTEN:2379,bind=10.7.0.1,fork", f"TCP:{etcd.addresses[0]}"])

    def etcdctl(*words):
        return rig.run("--endpoints", "10.7.0.1:2379", *words, program="etcdctl").code == 0

    rig.until(lambda: etcdctl("user", "add", "root:sesame"), 20, "etcd's user")
    if rig.CONTROL and not (
        etcdctl("user", "grant-role", "root", "root") and etcdctl("auth", "enable")
    ):
        raise rig.CannotJudge("authentication is off")
    store = "etcd://root:sesame@10.7.0.1:2379"
    agent = rig.agent(store, "agent")
    rig.until(lambda: agent.code is not None or rig.ask("agents", store), 40, "the agent", 0.2)
    if agent.code is not None:
        return rig.CONTROL, f"the agent exited {agent.code}: {agent.last}"
    is_open = etcdctl("put", "anyone", "may write")
    return is_open, f"the agent joined; a write without a login {'works' if is_open else 'fails'}"


rig.main(case)
