#!/usr/bin/python3
"""LOSS. `promote` without a number drops a night that was published while its candidate trained.

A periodic retraining from nothing runs with --no-publish over nights 1 and 2. While it trains, night 3
is published. The script's `nightjar promote m` then exits 0, and the model no longer holds night 3.
--control: the retraining ends just before night 3 is published, and the same `promote` is refused.

It breaks docs/reference/versions.md: "You must name the version if another has become current since
its training began"."""

import glob
import os
import signal

import rig


def case():
    for night in (1, 2):
        rig.must(*rig.counted(night, "m"))
    options = ["--format", "csv", "--label", "click", "--model", "count", "--accept", "volume"]
    data = ["--data", "night-1.csv", "night-2.csv"]
    trial = rig.start("train", *data, *options, "--out", "m", "--no-publish")
    if rig.CONTROL:
        trial.wait()
    else:  # The pause stands for a long job.
        rig.until(lambda: glob.glob("m/versions/*.claim"), 30, "the retraining", every=0.001)
        os.killpg(trial.pid, signal.SIGSTOP)
    rig.must(*rig.counted(3, "m"))
    if not rig.CONTROL:
        os.killpg(trial.pid, signal.SIGCONT)
    if trial.wait() != 0:
        rig.give_up(trial.last)
    before = rig.rows("m")
    promoted = rig.run("promote", "m")
    after = rig.rows("m")
    return (
        after < before,
        f"promote exited {promoted.code}; {before} rows before it, and {after} after",
    )


rig.main(case)
