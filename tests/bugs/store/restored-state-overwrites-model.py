#!/usr/bin/python3
"""A --state folder that is restored from a backup, after its job has published, ruins the model."""

import shutil

from rig import CONTROL, apply_brake, end, must, release_brake, run, start, status, stop, until

must("generate", "clicks", "--out", "logs", "--rows", 1500000, "--test-rows", 20000)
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
apply_brake()
job = start(*train)
until(lambda: status("--state", "state").get("rows_trained", 0) > 0, 60, "training", every=0.05)
if stop(job) != 130:
    end(2, "could not judge: the job ended before it could be interrupted")
release_brake()
shutil.copytree("state", "backup")
must(*train)
before = must("eval", "m", "--data", "logs/test")
if not CONTROL:
    shutil.rmtree("state")
    shutil.copytree("backup", "state")
again = run(*train)
print(again.text)
after = run("eval", "m", "--data", "logs/test")
print(run("versions", "m").text)
if after.returncode != 0:
    end(
        1, f"train exited {again.returncode}, and the published model no longer loads: {after.last}"
    )
end(0, f"train exited {again.returncode}, and the published model is whole")
