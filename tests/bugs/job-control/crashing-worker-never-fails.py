#!/usr/bin/python3
"""A Feed worker crashes on a certain row, every time. As client.md suggests, it first commits empty steps while it is
below pace.mean_steps. The job must fail after 4 crashes. --control leaves the empty steps out."""

import rig
from rig import CONTROL, CannotJudge, last_line, main

WORKER = """
import nightjar, numpy as np
task = nightjar.join()
open("attempts", "a").write(f"{task.id} {task.attempt} {task.step} {task.position.split} {task.position.record}\\n")
task.pull([task.route(0, [0])]).wait()
while not CONTROL and task.step < task.pace.mean_steps and task.redo(task.step) is None:
    task.tick(0)
    task.commit()
feed = nightjar.Feed(task)
while feed.begin_step(200):
    rows = feed.read()
    assert not (rows.values == 100500).any(), "a poisoned row"
    task.pull([task.route(0, [0])]).wait()
    task.push(task.route(0, [0]), [len(rows)])
    task.commit(feed.end_step())
task.finish()
"""


def case():
    rig.write("rows.txt", "".join(f"{i % 2} 1:{i}\n" for i in range(1, 3000001)))
    job = rig.start_worker(
        '[[matrix]]\nname = "n"\nrule = "count"\n',
        f"CONTROL = {CONTROL}" + WORKER,
        "--data",
        "rows.txt",
        "--format",
        "libsvm",
        "--out",
        "m",
        "--workers",
        3,
        "--servers",
        2,
    )
    try:
        code, text = rig.finish(job, 50)
    except CannotJudge:
        code, text = None, ""
    attempts = max(int(line.split()[1]) for line in open(rig.path("attempts")))
    return attempts > 12, f"exit {code} after {attempts} attempts of one task: {last_line(text)}"


main(case)
