#!/usr/bin/python3
"""The model's folder is restored from its latest backup while a night is interrupted. The night resumes and
publishes. From then on the model knows none of its nights."""

import shutil

from rig.operator_rig import CONTROL, must, nights, report, run, start, status, stop, verdict

nights(2, 600000)


def night(day):
    return [
        "train",
        "--data",
        f"logs/{day}/train",
        "--format",
        "criteo",
        "--model",
        "count",
        "--init",
        "m",
        "--out",
        "m",
        "--workers",
        2,
        "--servers",
        2,
        "--step-rows",
        60,
        "--weights",
        1000,
    ]


def is_training():
    now = status("--state", "m.state")  # At first it shows the night before.
    return now.get("state") == "running" and now["rows_trained"] > 0


def total():
    return sum(int(line.split()[-1]) for line in run("dump", "m", need=True).stdout.splitlines())


run(*night(1), need=True)
shutil.copytree("m", "backup")
job = start(*night(2))
must(is_training, 60, "training")
if stop(job) != 130 or report("m")["version"] != 1:
    verdict(2, "could not judge: the job ended before it could be interrupted")
if not CONTROL:
    shutil.rmtree("m")
    shutil.copytree("backup", "m")
resumed = run(*night(2))
print(resumed.said)
if resumed.returncode != 0:
    verdict(0, f"the resumed night was refused: {resumed.last}")
print(run("versions", "m").said)
right = total()
codes = []
for day in (2, 1):
    again = run(*night(day))
    print(again.said)
    codes.append(again.returncode)
found = total()
if found != right:
    verdict(
        1,
        f"nights 2 and 1 were given again and exited {codes}; the counts went from {right} to {found}",
    )
verdict(0, f"nights 2 and 1 were given again and exited {codes}; the counts stayed at {right}")
