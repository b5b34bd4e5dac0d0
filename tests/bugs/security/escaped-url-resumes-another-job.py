#!/usr/bin/python3
"""A command with another param resumes the failed job, and publishes a mix of both with exit code 0.

The param is JSON with escaped slashes. Its URL has no login, but a port, and an "@" in its path. All before
the "@" is taken for a password, which may change. Nothing connects to the URL.

--control: the slashes are not escaped.
"""

import json

import rig

WORKER = """
import json, numpy as np, nightjar
task = nightjar.join()
amount = 1000 if "large" in json.loads(task.job.params["config"])["table"] else 1
keys = task.route(0, np.arange(64))
while not task.retired and (task.redo(task.step) or task.step < 10):
    task.push(keys, np.full(64, amount))
    task.wait_until_saved(task.commit())
    if task.step == 5 and amount == 1000:
        task.fail("the amount is too large")
task.finish()
"""


def run(table):
    config = json.dumps({"table": f"https://hub.invalid:8443/tables/{table}@v1"})
    config = config if rig.CONTROL else config.replace("/", r"\/")
    return rig.run_worker(WORKER, "--out=m", "--workers=1", f"--param=config={config}", seconds=250)


def case():
    rig.write("job.toml", rig.COUNTER)
    for table, code in ("large", 1), ("small", 0):
        if (job := run(table)).code != code:
            raise rig.CannotJudge(rig.said(job))
    count = rig.counts("m")[1]
    return count != 10, f"ten steps of 1 gave {count}"


rig.main(case)
