#!/usr/bin/python3
"""A job's only custom worker hangs in its first step, and was not replaced for ten minutes.

No start has been measured, so the hang looks like a long compilation. The script waits 35 s.

Kind: hang
--control: the worker hangs in its tenth step, and is replaced after 20 s.
"""

import os

import rig

WORKER = f"""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while not task.retired and task.step < 200:
    task.pull([keys]).wait()
    if (task.id, task.step) == (0, {9 if rig.CONTROL else 0}) and not os.path.exists("hung"):
        open("hung", "w").close()
        time.sleep(3600)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
    if task.step == 100:
        open(f"went-on.{{task.id}}", "w").close()
task.finish()
"""


def case():
    job = rig.start_worker(rig.COUNTER, WORKER, "--workers", 1, "--state", "state", "--out", "m")
    rig.until(lambda: os.path.exists("hung"), 40, "the hang")
    began = rig.clock()
    rig.wait_for(lambda: os.path.exists("went-on.0"), 35)
    took = rig.clock() - began
    if took <= 30:
        return False, f"all tasks went on after {took:.0f} s"
    status = rig.status("--state", "state")
    if not status:
        raise rig.CannotJudge(job.last)
    return (
        True,
        f"after {took:.0f} s the tasks are at steps {rig.steps_of(status)}; replaced: {rig.replacements(status)}; {status['explanation']!r}",
    )


rig.main(case)
