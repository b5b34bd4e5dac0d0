#!/usr/bin/python3
"""The last hour's file has been created, but its writer only flushes once the job is running."""

import json
import os
import random
import subprocess

from rig import CONTROL, NIGHTJAR, end, write_rows

random.seed(1)
HEADER = ["click", "site", "ad"]


def rows():
    return (
        [int(random.random() < 0.2), f"s{random.randrange(50)}", f"a{random.randrange(999)}"]
        for _ in range(100000)
    )


for hour in range(3):
    write_rows(f"logs/{hour}.csv", HEADER, rows())
write_rows("late.csv", HEADER, rows())
late = open("late.csv").read()
flushed = len("click,site,ad\n") if CONTROL else 0
with open("logs/3.csv", "w") as writer:
    writer.write(late[:flushed])
    writer.flush()
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "train",
            "--data",
            "logs",
            "--format",
            "csv",
            "--label",
            "click",
            "--model",
            "count",
            "--epochs",
            "5",
            "--step-rows",
            "1000",
            "--workers",
            "2",
            "--out",
            "m",
            "--json",
            "--deadline",
            "150s",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    for line in job.stderr:
        if line.startswith("Starting job"):
            break
    writer.write(late[flushed:])
if os.path.exists("m/report.json") or job.poll() is not None:
    end(2, "the job ended before the file changed")
out, messages = job.communicate()
if job.returncode != 0:
    end(0 if "3.csv" in messages else 2, messages.strip().splitlines()[-1])
trained = json.loads(out)["rows"]
end(
    0 if trained == 400000 else 1,
    f"exit 0 with {trained} of 400000 rows, though 3.csv grew from {flushed} to {len(late)} bytes",
)
