#!/usr/bin/python3
"""A custom worker's model that diverges in its last few, large steps must not replace the good one.

The worker is plain logistic regression by SGD, and reports each step's loss. In the last 2% of the
second night its rate is 200 times too high. There is no --eval. Unlike in custom-divergence-published,
steps have 1,000 rows, so at most three report the high loss.

Cause: a pull may lack the task's own last pushes, so their harm shows in no step's loss.

Kind: wrong answer
--control: the rate stays as it was.
"""

import numpy as np
import rig

import nightjar

ROWS, STEP = 200_000, 1000
JOB = f"""format = "csv"\nlabel = "click"\nstep-rows = {STEP}\nworkers = 1
[[matrix]]\nname = "sites"\n"""
WORKER = f"""
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
seen = 0
while feed.begin_step(task.job.step_rows):
    rows = feed.read()
    summary = feed.end_step()
    task.tick(0)
    if len(rows):
        seen += len(rows)
        keys = task.route(0, rows.columns[0])
        margin = task.pull([keys]).wait()[0].ravel()
        summary.loss = float((np.logaddexp(0, margin) - rows.labels * margin).sum())
        rate = float(task.job.params["last_rate"]) if seen > 0.98 * {ROWS} else 0.01
        task.push(keys, rate * (rows.labels - (1 + np.tanh(margin / 2)) / 2))
    task.commit(summary)
task.finish()
"""
rng = np.random.default_rng(29)


def night(name, last_rate):
    site = rng.integers(0, 20, ROWS)
    click = rig.clicks(rng, site / 10 - 2.4)
    rig.write_csv(name, dict(click=click, site=rig.named("s", site)))
    words = ["--data", name, "--init", "m", "--out", "m", "--param", f"last_rate={last_rate}"]
    job = rig.run_worker(WORKER, *words)
    if job.code not in (0, 1, 3) or rig.report("m") is None:
        raise rig.CannotJudge(rig.said(job))
    model = nightjar.load("m")
    margin = model.lookup("sites", model.encode(dict(site=rig.named("s", site))).columns[0]).ravel()
    return job, float(np.mean(np.logaddexp(0, margin) - click * margin))


def case():
    rig.write("job.toml", JOB)
    _, before = night("mon.csv", 0.01)
    job, after = night("tue.csv", 0.01 if rig.CONTROL else 2)
    if rig.CONTROL and job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    return (
        after > 2 * before,
        f"exit {job.code}; the current model's loss went from {before:.2f} to {after:.2f}",
    )


rig.main(case)
