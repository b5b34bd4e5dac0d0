#!/usr/bin/python3
"""A warm start that changes a matrix from `adam` to `shampoo` keeps the series' learning rate.

The first job has --learning-rate 0.05. The next names none, and its weights must move as far.

--control: the rule stays `adam`.
"""

import rig

WORKER = """
import numpy as np
import nightjar

task = nightjar.join()
keys = task.route(0, np.arange(192, dtype=np.uint64))
while task.step < 20:
    task.push(keys, np.random.default_rng(1).normal(size=(192, 8)).astype(np.float32))
    task.wait_until_saved(task.commit())
task.finish()
"""


def night(rule, out, *more):
    rig.write("job.toml", f'[[matrix]]\nname = "w"\nsize = 192\nwidth = 8\nrule = "{rule}"\n')
    job = rig.run_worker(WORKER, "--workers", 1, "--out", out, *more)
    if job.code == 2 and "learning-rate" in job.err and not rig.CONTROL:
        rig.end(0, f"refused: {rig.said(job)}")
    if job.code != 0:
        rig.give_up(rig.said(job))
    return rig.dump(out), job.text


def moved(after):
    gaps = [abs(a - b) for key in first for a, b in zip(first[key], after[key], strict=True)]
    return sum(gaps) / len(gaps)


rig.begin(120)
rule = "adam" if rig.CONTROL else "shampoo"
first, _ = night("adam", "first", "--learning-rate", 0.05)
named, _ = night(rule, "named", "--init", "first", "--learning-rate", 0.05)
kept, said = night(rule, "kept", "--init", "first")
rig.end(
    moved(kept) < moved(named) / 2 and "rate" not in said,
    f"the weights moved by {moved(kept):.4f}, and by {moved(named):.4f} with the parent's rate named again",
)
