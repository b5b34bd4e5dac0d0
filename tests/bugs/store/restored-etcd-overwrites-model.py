#!/usr/bin/python3
"""etcd is restored from a snapshot taken as a job began. The job has long since published."""

import time

from rig.operator_rig import CONTROL, Etcd, must, run, start, until, verdict

run("generate", "clicks", "--out", "logs", "--rows", 400000, "--test-rows", 20000, need=True)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
job = start(
    "train",
    "--data",
    "logs/train",
    "--eval",
    "logs/test",
    "--format",
    "criteo",
    "--init",
    "m",
    "--out",
    "m",
    "--workers",
    3,
    "--servers",
    3,
    "--agents",
    3,
    "--weights",
    50000000,
    *store,
)
must(lambda: " running " in run("jobs", *store).stdout.partition("\n")[2], 60, "job", pause=0)
if not CONTROL:
    etcd.save("snapshot")
if job.wait(120) != 0:
    verdict(2, "could not judge: the job failed")
run("eval", "m", "--data", "logs/test", need=True)
if CONTROL:
    etcd.save("snapshot")
time.sleep(2)
etcd.restore("snapshot")
until(lambda: " running " not in run("jobs", *store).stdout.partition("\n")[2], 100, pause=1)
print(run("status", *store).said)
print(run("versions", "m").said)
after = run("eval", "m", "--data", "logs/test")
if after.returncode != 0:
    verdict(
        1,
        f"with no command given after the restore, the published model no longer loads: {after.last}",
    )
verdict(0, "the published model is whole")
