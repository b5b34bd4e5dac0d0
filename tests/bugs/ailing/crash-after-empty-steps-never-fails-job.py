#!/usr/bin/python3
"""A custom worker without --data that always crashes at the same point must fail its job.

After its last record the worker commits `staleness + 1` empty steps, so that a pull shows all tasks'
updates, and then raises. Each successor finds its input done, commits the empty steps, and raises again.

--control: the worker commits no empty steps."""

import rig

WORKER = f"""
import numpy, nightjar
from nightjar import Position, StepSummary
task = nightjar.join()
keys = task.route(0, numpy.arange(64))
while (record := task.position.record) < 20:
    task.push(keys, numpy.ones(64, int))
    task.commit(StepSummary(Position(0, record), Position(0, record + 1), rows=1))
for _ in range({0 if rig.CONTROL else "task.job.staleness + 1"}):
    task.tick(0)
    task.commit()
(counts,) = task.pull([keys]).wait()
numpy.save("no-such-folder/summary.npy", counts)
task.finish()
"""

rig.begin(120)
command = rig.start_worker(
    rig.COUNTER, WORKER, "--workers", 1, "--state", "state", "--out", "model"
)


def attempts():
    return max(
        (task["attempt"] for task in rig.status("--state", "state").get("tasks", [])), default=0
    )


rig.until(
    lambda: command.code is not None or attempts() > 40, 100, "the job's end or 40 crashes", 0.5
)
if command.code is not None:
    rig.conclude(command.code == 0, f"run exited {command.code}: {command.last}")
rig.conclude(
    True, f"the task is at attempt {attempts()}, each with the same crash, and the job runs on"
)
