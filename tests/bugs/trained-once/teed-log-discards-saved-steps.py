#!/usr/bin/python3
"""Repeating `nightjar run --code . ... 2>&1 | tee -a train.log` throws the interrupted job away.

The job is stopped by Ctrl-C after some saved steps, and says that the same command resumes it. The
same command line is typed again. The log has grown, and is sent as code, so this is "another job".
It starts at step 0, with no word about the job that it drops. The manual says that --code leaves out
the command's own log. A plain `>> train.log` is left out, and resumes.

--control: the log lies outside the folder.
"""

import os
import signal

import rig

WORKER = """
import os, time
import numpy as np
import nightjar

task = nightjar.join()
with open(os.environ["WORK"] + "/starts", "a") as file:
    print(task.step, file=file)
feed = nightjar.Feed(task)
while feed.begin_step(100):
    features = feed.read().columns[0]
    task.push(task.route(0, features), np.ones(len(features), int))
    step = task.commit(feed.end_step())
    if step == 40 and not os.path.exists(os.environ["WORK"] + "/saved"):
        task.wait_until_saved(step)
        open(os.environ["WORK"] + "/saved", "w").close()
        time.sleep(15)
task.finish()
"""

rig.begin(150)
JOB = 'format = "csv"\nlabel = "click"\n[[matrix]]\nname = "m"\nrule = "count"\n'
rig.write("project/job.toml", JOB)
rig.write("project/worker.py", WORKER)
rig.write_rows(
    "night.csv", ["click", "user"], ((int(n % 7 == 0), f"u{n % 500}") for n in range(9000))
)
os.chdir("project")
log = "../train.log" if rig.CONTROL else "train.log"
LINE = (
    f"set -o pipefail; {rig.NIGHTJAR} run job.toml --code . --data ../night.csv --workers 1 "
    f"--out model -- /usr/bin/python3 worker.py 2>&1 | tee -ai {log}"
)
first = rig.spawn(["bash", "-c", LINE])
rig.until(lambda: os.path.exists(rig.path("saved")), 60, "40 saved steps")
os.killpg(first.pid, signal.SIGINT)
first.wait()
code, text = rig.finish(rig.spawn(["bash", "-c", LINE]))
if code == 2 and not rig.CONTROL:
    if "train.log" not in text or "--keep-code" not in text:
        rig.end(1, f"the refusal names no file, or no way to resume: {rig.last_line(text)}")
    code, text = rig.finish(rig.spawn(["bash", "-c", LINE.replace("--code", "--keep-code --code")]))
if code != 0:
    rig.give_up(text[-300:])
resumed = int(open(rig.path("starts")).read().split()[-1])
rig.end(
    resumed <= 40,
    f"41 steps were saved, and the same command began at step {resumed}. The first had said: "
    f"{rig.last_line(first.text)!r}. The second said: {text.splitlines()[:4]}",
)
