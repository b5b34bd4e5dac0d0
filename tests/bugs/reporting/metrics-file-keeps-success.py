#!/usr/bin/python3
"""A night that fails before it has begun leaves the last night's `run_exit_code 0` in --metrics-file."""

import shutil
import signal

from rig import CONTROL, Etcd, days, end, must, run, start, stop, until

days(2, 50000, "logs", 20000)
common = ["--init", "m", "--out", "m", "--metrics-file", "night.prom"]
must("train", "--data", "logs/1/train", "--format", "criteo", *common)
shutil.copy("night.prom", "good.prom")
wrong = []


def judge(what, code):
    line = next(line for line in open("night.prom") if line.startswith("nightjar_run_exit_code"))
    print(f"{what}: exit {code}, and the file says {line.split()[-1]}")
    if int(line.split()[-1]) != code:
        wrong.append(f"{what} (exit {code})")
    shutil.copy("good.prom", "night.prom")


if CONTROL:
    judge(
        "a missing night of Criteo",
        run("train", "--data", "logs/3", "--format", "criteo", *common).returncode,
    )
else:
    judge(
        "a missing night of Parquet",
        run("train", "--data", "logs/3", "--label", "click", *common).returncode,
    )
    with open("job.toml", "w") as file:
        file.write('format = "criteo"\nepochs = 0\n')
    judge(
        "a bad value in the job file",
        run("train", "job.toml", "--data", "logs/2/train", *common).returncode,
    )
    etcd = Etcd()
    job = start(
        "train",
        "--data",
        "logs/2/train",
        "--format",
        "criteo",
        "--store",
        etcd.url,
        "--agents",
        3,
        *common,
    )
    until(lambda: "Waiting for agents" in job.err, 20, "wait for agents", every=0.05)
    judge("SIGTERM while waiting for agents", stop(job, signal.SIGTERM))
end(1, "the file still says 0 after " + "; ".join(wrong)) if wrong else end(
    0, "the file had every exit code"
)
