#!/usr/bin/python3
"""Six servers run on six agents, each with one port for its one server, as the manual advises. One
machine is lost. The control gives each agent ports to spare."""

import os
import signal

from rig.operator_rig import CONTROL, Etcd, must, nights, start, status, stop, until, verdict

nights(1, 100000)
etcd = Etcd()
where = ["--store", etcd.url]
etcd.agent("boss", "--roles", "master,worker")
must(lambda: os.path.exists("secret"), 10, "secret")
spare = 5 if CONTROL else 0
agents = [
    etcd.agent(f"a{i}", "--roles", "server", "--ports", f"{port}-{port + spare}")
    for i, port in enumerate(range(7000, 7060, 10))
]
shape = ["--agents", 7, "--servers", 6, "--workers", 1, "--step-rows", 20, "--epochs", 1000]
data = ["--data", "logs/1/train", "--format", "criteo", "--out", "m"]
job = start("train", *data, *shape, *where)
must(lambda: status(*where).get("rows_trained"), 60, "training")
stop(agents[0], signal.SIGKILL)
if until(lambda: job.poll() is not None, 75):
    with open("log") as log:
        verdict(1, f"exit {job.returncode}: {log.read().splitlines()[-1]}")
rows = must(lambda: status(*where).get("rows_trained"), 30, "status")
goes_on = until(lambda: status(*where).get("rows_trained", 0) > rows, 30)
verdict(int(not goes_on), "the job goes on" if goes_on else "the job stands still")
