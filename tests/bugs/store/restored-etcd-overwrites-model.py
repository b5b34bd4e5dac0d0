#!/usr/bin/python3
"""etcd is restored from a snapshot taken as a job began. The job has long since published."""

import time

from rig import CONTROL, Etcd, end, must, run, start, until, wait_for

must("generate", "clicks", "--out", "logs", "--rows", 400000, "--test-rows", 20000)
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
until(lambda: " running " in run("jobs", *store).stdout.partition("\n")[2], 60, "job", every=0)
if not CONTROL:
    etcd.save("snapshot")
if job.wait(120) != 0:
    end(2, "could not judge: the job failed")
must("eval", "m", "--data", "logs/test")
if CONTROL:
    etcd.save("snapshot")
time.sleep(2)
etcd.restore("snapshot")
wait_for(lambda: " running " not in run("jobs", *store).stdout.partition("\n")[2], 100, every=1)
print(run("status", *store).text)
print(run("versions", "m").text)
after = run("eval", "m", "--data", "logs/test")
if after.returncode != 0:
    end(
        1,
        f"with no command given after the restore, the published model no longer loads: {after.last}",
    )
end(0, "the published model is whole")
