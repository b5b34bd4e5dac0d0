#!/usr/bin/python3
"""etcd comes back empty under a running job. The command must say that the store is older."""

from rig.operator_rig import Etcd, must, run, start, status, verdict

run("generate", "clicks", "--out", "logs", "--rows", 400000, need=True)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
shape = ["--workers", 2, "--servers", 3, "--agents", 3, "--step-rows", 20, "--epochs", 100]
model = ["--model", "count", "--weights", 1000, "--out", "m"]
job = start("train", "--data", "logs/train", "--format", "criteo", *model, *shape, *store)
must(lambda: status(*store).get("rows_trained", 0) > 0, 60, "training")
etcd.restore(None)
code = job.wait(120)
said = open("log").read().strip().splitlines()[-1]
verdict(int(code != 1 or "older than the servers' state" not in said), f"exit {code}: {said}")
