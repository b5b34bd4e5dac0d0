#!/usr/bin/python3
"""Without --data, a worker keeps its place in its own files in the step's cursor."""

from rig import CONTROL, COUNTER, dump, end, run_worker, scratch, write

# The control leaves the cursor where it is.
PLACE = "task.position" if CONTROL else "nightjar.Position(step // 5, step % 5 + 1)"
WORKER = f"""
import time, nightjar
task = nightjar.join()
for step in range(task.step, 20):  # Four files of five lines.
    task.push(task.route(0, [0]), [1])
    task.commit(nightjar.StepSummary(task.position, {PLACE}, rows=1))
    time.sleep(0.1)
task.finish()
"""
with scratch():
    write("job.toml", COUNTER)
    result = run_worker(WORKER, "--out", "m", "--workers", 2, seconds=60)
    if result.code == 0 and dump("m") == {(0, 0): [40]}:
        end(0, "all 40 steps were counted")
    if "older than the servers" in result.err:
        end(1, f"exit {result.code} with no fault: {result.last}")
    if result.code == 1 and "cursor" in result.err:
        end(0, f"refused clearly: {result.last}")
    end(2, f"could not judge: exit {result.code}: {result.last}")
