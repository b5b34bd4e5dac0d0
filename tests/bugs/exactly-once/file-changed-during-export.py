#!/usr/bin/python3
"""A training file is rewritten while the model's parts are being exported."""

import os
import subprocess
import time

from rig import CONTROL, NIGHTJAR, end, write_rows

write_rows("logs/0.csv", ["click", "a", "b"], ([row % 2, "x", "y"] for row in range(1000)))
write_rows("logs/1.csv", ["click", "a", "b"], ([row % 2, row, row] for row in range(3000000)))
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
        "--out",
        "m",
        "--deadline",
        "150s",
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.PIPE,
    text=True,
)
for line in job.stderr:
    if line.startswith("Starting job"):
        break


def is_exporting():
    folder = "m/parts"
    return os.path.isdir(folder) and any("shard" in name for name in os.listdir(folder))


while not CONTROL and job.poll() is None and not is_exporting():
    time.sleep(0.001)
time.sleep(0.02)
write_rows("logs/0.csv", ["click", "a", "b"], [[1, "corrected", "y"]])
if os.path.exists("m/report.json"):
    job.communicate()
    end(2, "the model was published before the file changed")
messages = job.communicate()[1]
if job.returncode != 0:
    end(0 if "0.csv" in messages else 2, messages.strip().splitlines()[-1])
ahead = os.stat("m/report.json").st_mtime - os.stat("logs/0.csv").st_mtime
end(1 if ahead > 0.02 else 2, f"exit 0, though 0.csv was rewritten {ahead:.2f} s before publishing")
