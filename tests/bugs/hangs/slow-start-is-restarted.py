#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""One of three custom workers waits for 30 s in its first step, while a child of it compiles.
It is taken for hung, and begins again.

Kind: false refusal
--control: the child is done after a second.
"""

import rig

COMPILER = f"""
import time
end = time.monotonic() + {1 if rig.CONTROL else 30}
while time.monotonic() < end: pass
"""
WORKER = f"""
import os, subprocess, sys, nightjar
task = nightjar.join()
if task.id == 0:
    open(f"started.{{os.getpid()}}", "w").close()
    subprocess.run([sys.executable, "-c", {COMPILER!r}], check=True)
while not task.retired and task.step < 50:
    task.push(task.route(0, [0]), [1])
    task.commit()
task.finish()
"""

folder = rig.begin(200)
job = rig.start_worker(rig.COUNTER, WORKER, "--workers", 3, "--state", "state", "--out", "m")
rig.until(lambda: job.code is not None, 150, "the job's end", 0.2)
starts = len(list(folder.glob("started.*")))
rig.conclude(job.code != 0 or starts != 1, f"exit {job.code}; starts of task 0: {starts}")
