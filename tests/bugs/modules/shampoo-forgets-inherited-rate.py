#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A warm start that changes a matrix from `adam` to `shampoo` silently drops the series' learning rate.

The first job has --learning-rate 0.05. The next names none, and trains at 0.001: its weights move a
fiftieth as far. The manual says that a warm start "keeps the model's learning rate, L1, L2 and matrices,
unless it is given others", and the two rules have one default rate.

Kind: untrue statement
Cause: KeepLearningSettings (src/cli/submit/learning_settings.cc) keeps nothing when the rule differs, though
  CheckSuits lets these two start from each other. The rate of SetAdamDefaults (custom/kind.cc) stays.
Fix: keep a rate that was named across the two rules, or say that it is dropped, in a note and the manual.
  By reading, `--optimizer` of `deep` and of PyTorch jobs takes the same path.
Seen: 3 of 3 runs, control 2 of 2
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
