#!/usr/bin/python3
"""Anyone who reaches etcd could have written the unsigned records of a job, which release 0.1.0
left. Agents must sign them only with --adopt-unsigned, and the job must then go on.
--control gives that option at once. Needs etcdctl."""

import base64
import json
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
    if not CONTROL:
        agents = [rig.agent(store, f"agent{n}") for n in range(3)]
        rig.until(lambda: all("in the cluster" in a.err for a in agents), 60, "the agents")
        if MARK in records()[current[0]]:
            return True, "the record of the job was signed without the operator's word"
        for agent in agents:
            rig.stop(agent)
    for n in range(3):
        rig.agent(store, f"agent{n}", "--adopt-unsigned")

    def rows():
        return (rig.ask("status", store) or {}).get("rows_trained", 0)

    before = rig.until(rows, 60, "the adopted job's master", every=0.2)
    went_on = rig.wait_for(lambda: rows() > before, 60)
    return not went_on, f"the adopted job went from {before} rows to {rows()}"


main(case)
