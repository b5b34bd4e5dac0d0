#!/usr/bin/python3
"""A --state folder that is restored from a backup, after its job has published, ruins the model."""

import shutil

from rig.operator_rig import CONTROL, must, run, start, status, stop, verdict

run("generate", "clicks", "--out", "logs", "--rows", 1500000, "--test-rows", 20000, need=True)
train = [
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
    "--state",
    "state",
    "--workers",
    3,
    "--servers",
    3,
    "--step-rows",
    500,
]
job = start(*train)
must(lambda: status("--state", "state").get("rows_trained", 0) > 0, 60, "training")
if stop(job) != 130:
    verdict(2, "could not judge: the job ended before it could be interrupted")
shutil.copytree("state", "backup")
run(*train, need=True)
before = run("eval", "m", "--data", "logs/test", need=True)
if not CONTROL:
    shutil.rmtree("state")
    shutil.copytree("backup", "state")
again = run(*train)
print(again.said)
after = run("eval", "m", "--data", "logs/test")
print(run("versions", "m").said)
if after.returncode != 0:
    verdict(
        1, f"train exited {again.returncode}, and the published model no longer loads: {after.last}"
    )
verdict(0, f"train exited {again.returncode}, and the published model is whole")
