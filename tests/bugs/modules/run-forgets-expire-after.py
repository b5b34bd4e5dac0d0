#!/usr/bin/python3
"""A custom worker's warm start keeps --expire-after.

The first night of `run` has --expire-after 2. Five more days follow without the option, and without
a push to the first night's users. Their rows must be gone.

--control: every night has the option.
"""

import rig

WORKER = """
import numpy as np
import nightjar

task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    users = feed.read().columns[0]
    task.push(task.route(0, users), np.ones(len(users), np.float32))
    task.commit(feed.end_step())
task.finish()
"""

rig.begin(150)
MATRIX = '[[matrix]]\nname = "users"\nrule = "rowwise-adagrad"\n'
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n' + MATRIX)
for day in range(1, 7):
    data = f"logs/2024-03-0{day}/clicks.csv"
    lines = ((int(row % 7 == 0), f"day{day}user{row % 500}") for row in range(2000))
    rig.write_rows(data, ["click", "user"], lines)
    expiry = ["--expire-after", 2] if day == 1 or rig.CONTROL else []
    words = ["--data", data, "--init", "model", "--out", "model", "--accept", "all", *expiry]
    job = rig.run_worker(WORKER, *words)
    if job.code != 0:
        rig.give_up(rig.said(job))
rows = rig.dump("model")
kept = sum((0, rig.key("user", f"day1user{user}")) in rows for user in range(500))
rig.end(
    kept > 0, f"on the sixth day, {kept} of the first day's 500 users have rows, of {len(rows)}"
)
