#!/usr/bin/python3
"""The model's folder is restored from its latest backup while a night is interrupted. The night resumes and
publishes. From then on the model knows none of its nights."""

import shutil

from rig import (
    CONTROL,
    apply_brake,
    days,
    end,
    must,
    release_brake,
    report,
    run,
    start,
    status,
    stop,
    until,
)

days(2, 600000, "logs", 20000)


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
    return sum(int(line.split()[-1]) for line in must("dump", "m").stdout.splitlines())


must(*night(1))
shutil.copytree("m", "backup")
apply_brake()
job = start(*night(2))
until(is_training, 60, "training", every=0.05)
if stop(job) != 130 or report("m")["version"] != 1:
    end(2, "could not judge: the job ended before it could be interrupted")
release_brake()
if not CONTROL:
    shutil.rmtree("m")
    shutil.copytree("backup", "m")
resumed = run(*night(2))
print(resumed.text)
if resumed.returncode != 0:
    end(0, f"the resumed night was refused: {resumed.last}")
print(run("versions", "m").text)
right = total()
codes = []
for day in (2, 1):
    again = run(*night(day))
    print(again.text)
    codes.append(again.returncode)
found = total()
if found != right:
    end(
        1,
        f"nights 2 and 1 were given again and exited {codes}; the counts went from {right} to {found}",
    )
end(0, f"nights 2 and 1 were given again and exited {codes}; the counts stayed at {right}")
