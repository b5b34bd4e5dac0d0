#!/usr/bin/python3
"""A sound custom model is refused as diverged, because its night ends with a small file of late clicks.

The worker is logistic regression under the servers' AdaGrad. The file has 0.4% of the rows, which
fill the last four steps. A click's loss is high under any sound model. There is no --eval.
Release 3b752781 publishes it.

Kind: false refusal
--control: that file comes first.
"""

import numpy as np
import rig

import nightjar

ROWS, LATE = 2_000_000, 8000
JOB = """format = "csv"\nlabel = "click"\nstep-rows = 2000\nworkers = 1\nlearning-rate = 0.02
[[matrix]]\nname = "sites"\nrule = "adagrad"\n"""
WORKER = """
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(task.job.step_rows):
    rows = feed.read()
    summary = feed.end_step()
    task.tick(0)
    if len(rows):
        keys = task.route(0, rows.columns[0])
        margin = task.pull([keys]).wait()[0].ravel() - 3
        summary.loss = float((np.logaddexp(0, margin) - rows.labels * margin).sum())
        task.push(keys, (1 + np.tanh(margin / 2)) / 2 - rows.labels)
    task.commit(summary)
task.finish()
"""
rng = np.random.default_rng(1)


def case():
    site = rng.integers(0, 20, ROWS)
    click = rig.clicks(rng, site / 20 - 3.5)
    late = np.isin(np.arange(ROWS), rng.choice(np.flatnonzero(click), LATE, replace=False))
    for name, own in ("impressions", ~late), ("early" if rig.CONTROL else "late", late):
        rig.write_csv(f"logs/{name}.csv", dict(click=click[own], site=rig.named("s", site[own])))
    rig.write("job.toml", JOB)
    job = rig.run_worker(WORKER, "--data", "logs", "--out", "m")
    if job.code != 0:
        if "diverged" not in job.err:
            raise rig.CannotJudge(rig.said(job))
        rig.must("promote", "m", 1)
    model = nightjar.load("m")
    keys = model.encode(dict(site=rig.named("s", range(20)))).columns[0]
    loss = rig.log_loss(click, rig.sigmoid(model.lookup("sites", keys).ravel()[site] - 3))
    best = rig.log_loss(click, rig.sigmoid(site / 20 - 3.5))
    if loss > 1.005 * best:
        raise rig.CannotJudge(f"the model is not sound: {loss:.5f} against {best:.5f}")
    return job.code != 0, f"exit {job.code}; its loss is {loss:.5f}, and the truth's {best:.5f}"


rig.main(case)
