#!/usr/bin/python3
"""One of four custom workers hangs in its first step, and the whole job stands still for ten minutes.

All settings are the defaults. The three other workers started in about a second, and wait at the
staleness bound. The hang is in the first attempt only, so a replacement would go on at once.
The script waits 45 s. A run that waited to the end measured 601 s.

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
    if (task.id, task.step) == (2, {9 if rig.CONTROL else 0}) and not os.path.exists("hung"):
        open("hung", "w").close()
        time.sleep(3600)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
    if task.step == 100:
        open(f"went-on.{{task.id}}", "w").close()
task.finish()
"""


def case():
    job = rig.start_worker(rig.COUNTER, WORKER, "--workers", 4, "--state", "state", "--out", "m")
    rig.until(lambda: os.path.exists("hung"), 40, "the hang")
    began = rig.clock()
    rig.wait_for(lambda: all(os.path.exists(f"went-on.{n}") for n in range(4)), 45)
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
