#!/usr/bin/python3
"""An agent's first start after an upgrade from 0.1.0 signs whatever unsigned records name a job in its
folder, whoever wrote them. Here a client of etcd without the secret has rewritten them.
--control keeps the mark by which the agents know that they have signed before. Needs etcdctl."""

import base64
import json
import os
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, main

MARK = b"\nHMAC-SHA-256:"


def case():
    rig.days(1, 50000)
    etcd = rig.Etcd().addresses[0]
    store = f"etcd://{etcd}"

    def etcdctl(*words, value=None):
        return subprocess.check_output(["etcdctl", "--endpoints", etcd, *words], input=value)

    def records():
        listed = json.loads(etcdctl("get", "", "--from-key", "-w", "json"))["kvs"]
        return {base64.b64decode(e["key"]): base64.b64decode(e.get("value", "")) for e in listed}

    agents = rig.agents(store, 3)
    job = ["--data", "days/1/train", "--format", "criteo", "--step-rows", 10, "--epochs", 50]
    train = rig.start("train", *job, "--out", "model", "--store", store)
    rig.await_rows(store)
    for process in train, *agents:
        process.kill()
    time.sleep(3)
    for key, value in records().items():
        if MARK in value:
            etcdctl("put", key, value=value.rpartition(MARK)[0])
    current = [key for key in records() if key.endswith(b"/current")]
    if not current:
        raise CannotJudge(f"no current job among {list(records())}")
    for n in range(0 if CONTROL else 3):
        os.remove(rig.path(f"agent{n}", "signs-records"))
    rig.agents(store, 3)
    time.sleep(3)
    signed = MARK in records().get(current[0], b"")
    return signed, f"the stranger's record of the job was {'' if signed else 'not '}signed"


main(case)
