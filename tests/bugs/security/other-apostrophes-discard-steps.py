#!/usr/bin/python3
"""A param is YAML with an apostrophe at a word's end in a comment, as in "teams'". Its password expires, and the
command is repeated with the new one. It must resume the job. Nothing connects to the URL.

--control: the comment has no apostrophe.
"""

import rig

WORKER = """
import os, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(64))
while not task.retired and (task.redo(task.step) or task.step < 10):
    task.push(keys, np.full(64, 1))
    task.wait_until_saved(task.commit())
    if task.step == 5 and open(os.environ["WORK"] + "/password").read() == "expired":
        task.fail("the password has expired")
task.finish()
"""


def run(password):
    rig.write("password", password)
    comment = "# Our cache" if rig.CONTROL else "# The teams' cache"
    config = (
        f"{comment}\ncache: {{url: 'redis://:{password}@db.invalid', owner: 'ads@mail.invalid'}}"
    )
    return rig.run_worker(
        WORKER, "--out=m", "--workers=1", f"--secret=config={config}", seconds=250
    )


def case():
    rig.write("job.toml", rig.COUNTER)
    for password, code in ("expired", 1), ("Def456uvw", 0):
        if (job := run(password)).code != code:
            raise rig.CannotJudge(rig.said(job))
    return "Resuming job" not in job.err, job.err.splitlines()[0]


rig.main(case)
