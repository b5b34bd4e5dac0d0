#!/usr/bin/python3
"""etcd is restored from a snapshot of a few seconds before, while the job's master lives on."""

import os
import signal
import time

from rig.operator_rig import CONTROL, Etcd, must, run, start, status, stop, verdict

run("generate", "clicks", "--out", "logs", "--rows", 400000, need=True)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
train = [
    "train",
    "--data",
    "logs/train",
    "--format",
    "criteo",
    "--model",
    "count",
    "--weights",
    1000,
    "--out",
    "m",
    "--workers",
    2,
    "--servers",
    3,
    "--agents",
    3,
    "--step-rows",
    20,
    *store,
]
job = start(*train)
must(lambda: status(*store).get("rows_trained", 0) > 0, 60, "training")
etcd.save("snapshot")
time.sleep(2)
if job.poll() is not None:
    verdict(2, "could not judge: the job ended too soon")
if CONTROL:
    stop(etcd.process, signal.SIGKILL)
    etcd.start()
else:
    etcd.restore("snapshot")
code = job.wait(120)
said = open("log").read().strip().splitlines()[-1]
if code == 0 or "older than the servers' state" in said:
    verdict(0, f"train exited {code}: {said}")
again = run(*train)
others = {command: run(*command.split(), *store).returncode for command in ("status", "jobs --all")}
verdict(
    1,
    f"train exited {code} ({said}); published: {os.path.exists('m/report.json')}; "
    f"the repeat exited {again.returncode}; other commands exited {others}",
)
