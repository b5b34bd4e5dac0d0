#!/usr/bin/python3
"""etcd comes back empty under a running job. The command must say that the store is older."""

from rig import Etcd, end, must, start, status, until

must("generate", "clicks", "--out", "logs", "--rows", 400000)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
shape = ["--workers", 2, "--servers", 3, "--agents", 3, "--step-rows", 20, "--epochs", 100]
model = ["--model", "count", "--weights", 1000, "--out", "m"]
job = start("train", "--data", "logs/train", "--format", "criteo", *model, *shape, *store)
until(lambda: status(*store).get("rows_trained", 0) > 0, 60, "training", every=0.05)
etcd.restore(None)
code = job.wait(120)
said = job.last
end(int(code != 1 or "older than the servers' state" not in said), f"exit {code}: {said}")
