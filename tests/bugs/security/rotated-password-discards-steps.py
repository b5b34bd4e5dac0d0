#!/usr/bin/python3
"""A job fails because a param's password has expired. The command is repeated with the new password,
which has an "&". It starts another job, and deletes the saved steps. Nothing connects to the URL.

--control: the new password has only letters and digits.
"""

import rig

WORKER = """
import numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(64))
while not task.retired and (task.redo(task.step) or task.step < 10):
    task.push(keys, np.full(64, 1))
    task.wait_until_saved(task.commit())
    if task.step == 5 and "expired" in task.job.params["db"]:
        task.fail("the password has expired")
task.finish()
"""


def run(password):
    param = f"db=postgres://ads:{password}@db.invalid/clicks"
    return rig.run_worker(WORKER, "--out=m", "--workers=1", "--secret", param, seconds=250)


def case():
    rig.write("job.toml", rig.COUNTER)
    for password, code in ("expired", 1), ("Def456uvw" if rig.CONTROL else "Def&456uvw", 0):
        if (job := run(password)).code != code:
            raise rig.CannotJudge(rig.said(job))
    return "Resuming job" not in job.err, job.err.splitlines()[0]


rig.main(case)
