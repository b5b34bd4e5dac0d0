#!/usr/bin/python3
"""Six servers run on six agents, each with one port for its one server, as the manual advises. One
machine is lost. The control gives each agent ports to spare."""

import os
import signal

from rig import CONTROL, Etcd, allow_commands, days, end, start, status, stop, until, wait_for

allow_commands(150)

days(1, 100000, "logs", 20000)
etcd = Etcd()
where = ["--store", etcd.url]
etcd.agent("boss", "--roles", "master,worker")
until(lambda: os.path.exists("secret"), 10, "secret", every=0.05)
spare = 5 if CONTROL else 0
agents = [
    etcd.agent(f"a{i}", "--roles", "server", "--ports", f"{port}-{port + spare}")
    for i, port in enumerate(range(7000, 7060, 10))
]
shape = ["--agents", 7, "--servers", 6, "--workers", 1, "--step-rows", 20, "--epochs", 1000]
data = ["--data", "logs/1/train", "--format", "criteo", "--out", "m"]
job = start("train", *data, *shape, *where)
until(lambda: status(*where).get("rows_trained"), 60, "training", every=0.05)
stop(agents[0], signal.SIGKILL)
if wait_for(lambda: job.poll() is not None, 75):
    end(1, f"exit {job.returncode}: {job.last}")
rows = until(lambda: status(*where).get("rows_trained"), 30, "status", every=0.05)
goes_on = wait_for(lambda: status(*where).get("rows_trained", 0) > rows, 30)
end(int(not goes_on), "the job goes on" if goes_on else "the job stands still")
