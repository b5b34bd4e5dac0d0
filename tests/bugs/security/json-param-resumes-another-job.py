#!/usr/bin/python3
"""A command with another param resumes the failed job, and publishes a mix of both with exit code 0.

The param is JSON with a URL and, further on, a mail address. All between "://" and "@" is taken for a
password, which may change. Here that includes the amount that each step adds. Nothing connects to the URL.

--control: the JSON has no mail address.
"""

import json

import rig

WORKER = """
import json, numpy as np, nightjar
task = nightjar.join()
amount = json.loads(task.job.params["config"])["amount"]
keys = task.route(0, np.arange(64))
while not task.retired and (task.redo(task.step) or task.step < 10):
    task.push(keys, np.full(64, amount))
    task.wait_until_saved(task.commit())
    if task.step == 5 and amount == 1000:
        task.fail("the amount is too large")
task.finish()
"""


def run(amount):
    owner = "ads" if rig.CONTROL else "ads@example.invalid"
    config = json.dumps({"tracker": "http://tracker.invalid", "amount": amount, "owner": owner})
    options = ["--out=m", "--workers=1", "--servers=2", "--param", f"config={config}"]
    return rig.run_worker(WORKER, *options, seconds=250)


def case():
    rig.write("job.toml", rig.COUNTER)
    for amount, code in (1000, 1), (1, 0):
        if (job := run(amount)).code != code:
            raise rig.CannotJudge(rig.said(job))
    count = rig.counts("m")[1]
    return count != 10, f"ten steps of 1 gave {count}; the report has {rig.report('m')['params']}"


rig.main(case)
