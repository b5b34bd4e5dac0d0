#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. The final check passes a ruined model if the worker's loss is below zero on average.

A custom worker fits ratings with a Gaussian's negative log likelihood, which is negative whenever the
fit is tight. So are a Poisson loss without its constant, and a negated reward. The job has --data, and
every step reports its loss. One late push ruins the weights. The final check measures a loss of
hundreds where the job's mean was about -1, and the model is published with exit code 0. With a constant
added to the loss, which changes no gradient, the same job is refused.

It breaks docs/reference/gate.md, by which `constant` refuses a final check's loss "that is over twice
the job's mean", and docs/reference/client.md: "Set each step's loss and rows, so that the gate can
refuse a job that diverges". Neither asks for a positive loss, and nothing warns that no check was made.

--control: the worker adds 3 to each row's loss.
"""

import numpy as np
import rig

import nightjar

WORKER = f"""
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
key, SPREAD = task.route(0, [0]), 0.1
while feed.begin_step(1000):
    rows = feed.read()
    step = feed.end_step()
    errors = task.pull([key]).wait()[0][0, 0] + 3 - rows.labels
    losses = (errors / SPREAD) ** 2 / 2 + np.log(SPREAD) + {3 * rig.CONTROL}
    step.loss = float(losses.sum())
    # The last of the job's 200,000 rows stand for any push that goes wrong at the end.
    is_last = len(rows) and task.pull([task.route(1, [0])]).wait()[0][0, 0] + len(rows) == 200000
    task.push(key, [5 if is_last else -errors.sum() / 2000])
    task.push(task.route(1, [0]), [len(rows)])
    task.commit(step)
task.finish()
"""

rig.begin(120)
draw = np.random.default_rng(1)
ratings = (
    draw.integers(0, 5000, 200000),
    draw.integers(0, 500, 200000),
    draw.normal(3, 0.1, 200000).round(3),
)
rig.write_csv("ratings.csv", dict(zip(("user", "item", "rating"), ratings, strict=True)))
rig.write("job.toml", '[[matrix]]\nname = "offset"\nsize = 1\n' + rig.COUNTER)
reading = ["--data", "ratings.csv", "--format", "ratings"]
done = rig.run_worker(WORKER, *reading, "--workers", 1, "--staleness", 0, "--out", "model")
if done.code == 3 and "diverged" in done.err:
    rig.conclude(False, f"it was refused: {done.last}")
if done.code != 0:
    rig.give_up(rig.said(done))
predicted = 3 + nightjar.load("model").lookup("offset", [0]).item()
if predicted < 4:
    rig.give_up("the last push did no harm")
rig.conclude(
    True, f"run exited 0, and the published model predicts {predicted:.2f} for ratings of 3 +- 0.1"
)
