#!/usr/bin/python3
"""A custom worker reads all of its input with a Feed, leaves out some rows, such as those of bots,
and gives each step's `rows` as the number that it trained on. Then no night gets a fingerprint. A
night that comes again in another file is trained twice, with exit code 0. The only sign is a note
that the earlier night was "read without a Feed", which is untrue. No fault is needed.

--control: the worker leaves out the same rows, but commits the Feed's count.
"""

import gzip

import rig

WORKER = f"""
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(task.job.step_rows):
    rows = feed.read()
    step = feed.end_step()
    agents, users = rows.columns if len(rows) else [np.empty(0, np.uint64)] * 2
    users = users[agents != np.uint64({rig.key("agent", "bot")})]
    task.push(task.route(0, users), np.ones(len(users), int))
    own = nightjar.StepSummary(step.begin, step.end, len(users), step.skipped)
    task.commit(step if {rig.CONTROL} else own)
task.finish()
"""

rig.write("job.toml", 'format = "csv"\nlabel = "click"\n[[matrix]]\nname = "n"\nrule = "count"\n')
rows = ((n % 2, "person" if n % 100 else "bot", f"u{n}") for n in range(5000))
rig.write_rows("night.csv", ["click", "agent", "user"], rows)
rig.write("night.csv.gz", gzip.compress(open("night.csv", "rb").read()))
series = ["--init", "m", "--out", "m", "--workers", 2, "--servers", 2]
first = rig.run_worker(WORKER, *series, "--data", "night.csv")
if first.code != 0:
    rig.end(2 if rig.CONTROL else 0, "the worker was refused: " + first.last)
before = rig.counts("m").total()
again = rig.run_worker(WORKER, *series, "--data", "night.csv.gz")
after = rig.counts("m").total()
notes = [line for line in again.err.splitlines() if "Feed" in line]
rig.end(after != before, f"exit {again.code}; the model went from {before} to {after} rows {notes}")
