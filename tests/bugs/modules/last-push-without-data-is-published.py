#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A custom worker without --data ruins its model with its very last push, which no step's loss shows.
That model must not replace the good one.
--control: the rate stays as it was.
"""

import numpy as np
import rig

JOB = 'workers = 1\n[[matrix]]\nname = "sites"\nsize = 20\n'
WORKER = """
import numpy as np, nightjar
task = nightjar.join()
while task.step < 1000:
    rng = np.random.default_rng(task.step)
    site = rng.integers(0, 20, 200)
    click = rng.random(200) < 1 / (1 + np.exp(2.4 - site / 10))
    keys = task.route(0, site.astype(np.uint64))
    margin = task.pull([keys]).wait()[0].ravel()
    loss = float((np.logaddexp(0, margin) - click * margin).sum())
    rate = float(task.job.params["last_rate"]) if task.step >= 999 else 0.01
    task.push(keys, rate * (click - (1 + np.tanh(margin / 2)) / 2))
    summary = nightjar.StepSummary(task.position, task.position, rows=200, loss=loss)
    task.wait_until_saved(task.commit(summary))
task.finish()
"""


def night(last_rate):
    """Returns the job, and the current model's expected loss."""
    job = rig.run_worker(WORKER, "--init", "m", "--out", "m", "--param", f"last_rate={last_rate}")
    if job.code not in (0, 3) or rig.report("m") is None:
        raise rig.CannotJudge(rig.said(job))
    margin = np.array([row[0] for _, row in sorted(rig.dump("m").items())])
    chance = rig.sigmoid(np.arange(20) / 10 - 2.4)
    return job, float(np.mean(np.logaddexp(0, margin) - chance * margin))


def case():
    rig.write("job.toml", JOB)
    _, before = night(0.01)
    job, after = night(0.01 if rig.CONTROL else 100)
    if rig.CONTROL and job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    return (
        after > 2 * before,
        f"exit {job.code}; the current model's loss went from {before:.2f} to {after:.2f}",
    )


rig.main(case)
