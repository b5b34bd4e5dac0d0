#!/usr/bin/python3
"""A counting job of 0.1.0 is interrupted with steps that only some shards saved, and resumed by this release.
Its input has lines that 0.1.0 skips and this release reads. NIGHTJAR_OLD names the program of 0.1.0.

Without that program, a custom worker stands in, whose rules change in the same way before the resume."""

import os
import random
import signal
import time

from rig import CONTROL, end, must, report, run, start, status, stop, until

OLD = os.environ.get("NIGHTJAR_OLD")
WORKER = """
import os, time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(task.job.step_rows):
    rows = len(feed.read())
    read = feed.end_step()
    skipped = int(rows > 0 and not os.path.exists("upgraded"))
    summary = nightjar.StepSummary(read.begin, read.end, rows - skipped, skipped)
    task.push(task.route(0, list(range(10))), [summary.rows] * 10)
    task.commit(summary)
    if not os.path.exists("resumed"):
        time.sleep(0.05)
task.finish()
"""
FEATURES = 10  # Nine columns and the bias.
draw = random.Random(1)
with open("day.csv", "w") as file:
    file.write("click,price," + ",".join(f"c{i}" for i in range(8)) + "\n")
    for row in range(1000000):
        price = ("" if CONTROL else "NaN") if row % 200 == 5 else draw.randrange(1000)
        file.write(
            f"{int(draw.random() < 0.2)},{price},"
            + ",".join(f"v{draw.randrange(500)}" for _ in range(8))
            + "\n"
        )

train = [
    "train",
    "--data",
    "day.csv",
    "--format",
    "csv",
    "--label",
    "click",
    "--numeric",
    "price",
    "--model",
    "count",
    "--out",
    "m",
    "--workers",
    4,
    "--servers",
    4,
    "--step-rows",
    400,
    "--epochs",
    2,
]
if not OLD:
    with open("job.toml", "w") as file:
        file.write("[[matrix]]\nname='n'\nrule='count'\nsize=10\n")
    options = [word for word in train[1:] if word not in ("--model", "count")]
    train = ["run", "job.toml", *options, "--", "/usr/bin/python3", "-c", WORKER]
job = start(*train, program=OLD)
now = until(
    lambda: (seen := status("--state", "m.state", program=OLD)).get("rows_trained", 0) > 0 and seen,
    60,
    "training",
    every=0.05,
)
# One server lags for a moment, so that one shard saves steps which the others do not.
os.kill(now["servers"][0]["pid"], signal.SIGSTOP)
time.sleep(1)
if stop(job) != 130:
    end(2, "could not judge: the job ended before Ctrl-C")
open("resumed", "w").close()
if not CONTROL:
    open("upgraded", "w").close()
resumed = run(*train)
if "Resuming" not in resumed.text:
    end(2, f"could not judge: the job was not resumed: {resumed.last}")
if resumed.returncode != 0:
    end(
        0 if resumed.returncode == 2 else 2,
        f"the resume exited {resumed.returncode}: {resumed.last}",
    )
rows = report("m")["rows_trained"]
total = sum(int(line.split()[-1]) for line in must("dump", "m").stdout.splitlines())
end(
    int(total != FEATURES * rows),
    f"exit 0; {rows} rows of {FEATURES} features, and the counts add up to {total}",
)
