#!/usr/bin/python3
"""etcd is restored from a snapshot of a few seconds before, while the job's master lives on."""

import os
import signal
import time

from rig import CONTROL, Etcd, end, must, run, start, status, stop, until

must("generate", "clicks", "--out", "logs", "--rows", 400000)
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
until(lambda: status(*store).get("rows_trained", 0) > 0, 60, "training", every=0.05)
etcd.save("snapshot")
time.sleep(2)
if job.poll() is not None:
    end(2, "could not judge: the job ended too soon")
if CONTROL:
    stop(etcd.members[0], signal.SIGKILL)
    etcd.start()
else:
    etcd.restore("snapshot")
code = job.wait(120)
said = job.last
if code == 0 or "older than the servers' state" in said:
    end(0, f"train exited {code}: {said}")
again = run(*train)
others = {command: run(*command.split(), *store).returncode for command in ("status", "jobs --all")}
end(
    1,
    f"train exited {code} ({said}); published: {os.path.exists('m/report.json')}; "
    f"the repeat exited {again.returncode}; other commands exited {others}",
)
