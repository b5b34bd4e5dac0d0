#!/usr/bin/python3
"""A step within the documented 128 MiB is never saved, and stops its shard for good. No fault is needed.

It pushes bfloat16 to 11 million new rows, and to one row in each band of a Shampoo matrix. Its log
entry takes 259 MiB, which no frame holds. The master replaces the healthy backup, again and again.

Kind: stall.
--control: 10 million rows. Needs about 3 GB of memory.
"""

import rig

JOB = """
matrix = [
    {name = "rows", size = 22_000_000, width = 4, init-scale = 0.1},
    {name = "layer", size = 12_800_000, rule = "shampoo"},
]
"""
WORKER = f"""
import numpy, nightjar
task, rows = nightjar.join(), {10_000_000 if rig.CONTROL else 11_000_000}
if task.step == 0:  # All of it goes to shard 0.
    task.push(task.route(0, 2 * numpy.arange(rows)), numpy.ones((rows, 4), "f"), bfloat16=True)
    task.push(task.route(1, 128 * numpy.arange(100_000)), numpy.ones(100_000))
    task.wait_until_saved(task.commit())
open("saved", "w").close()
task.finish()
"""

folder = rig.begin(400)
job = rig.start_worker(JOB, WORKER, *"--workers 1 --servers 2 --out model --state state".split())


def frame_is_refused():
    logs = (folder / "state/logs").rglob("*.log")
    return any(b"a frame to send is over the limit" in log.read_bytes() for log in logs)


is_saved = (folder / "saved").exists
rig.wait_for(lambda: is_saved() or frame_is_refused() or job.code is not None, 240, every=0.5)
if rig.wait_for(is_saved, 5):
    rig.conclude(False, "the step was saved")
if job.code is not None:
    rig.give_up(f"the job exited {job.code}: {job.last}")
rig.conclude(True, f"the step is not saved; a frame was refused: {frame_is_refused()}; {job.last}")
