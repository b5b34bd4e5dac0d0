#!/usr/bin/python3
"""An idle cluster's etcd, which demands a password, is restored from a snapshot that was just taken. The
running agents must then run the next job. --control has no password."""

import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, main, until

USERS = """user add root:pw; role add root; user grant-role root root; user add nj:pw; role add nj;
user grant-role nj nj; role grant-permission nj readwrite /nightjar/ --prefix; auth enable"""


def case():
    etcd = rig.Etcd()
    (member,) = etcd.addresses
    login = []

    def etcdctl(*words):
        command = ["etcdctl", "--endpoints", member, *login, *words]
        return subprocess.run(command, cwd=rig.FOLDER, capture_output=True, check=False).returncode

    for number in range(200):  # An etcd that has been in use for a while.
        etcdctl("put", "/other", str(number))
    if not CONTROL:
        if any(etcdctl(*words.split()) for words in USERS.split(";")):
            raise CannotJudge("could not switch passwords on")
        login = ["--user", "root:pw"]
    store = f"etcd://{'' if CONTROL else 'nj:pw@'}{member}"
    agents = rig.agents(store, 3)
    rig.days(1, 20000)

    etcd.save("snapshot", *login)
    etcd.restore("snapshot")
    until(lambda: rig.ask("agents", store) is not None, 40, "etcd", every=0.1)

    began = time.time()
    words = ["--data", "days/1/train", "--format", "criteo", "--out", "model", "--deadline", "35s"]
    train = rig.run("train", *words, "--store", store)
    seen = f"train exited {train.code} after {time.time() - began:.0f} s: {train.last[:120]}"
    stuck = sum("context deadline exceeded" in agent.err for agent in agents)
    return train.code != 0, f"{seen}; {stuck} agents log 'context deadline exceeded'"


main(case)
