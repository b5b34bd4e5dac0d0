#!/usr/bin/python3
"""The held-out file starts with 200 damaged lines (0.4%, which is allowed). A clearly worse model must still be refused
under --no-worse. --control puts the same lines at the file's end."""

import os

import rig
from rig import CONTROL, CannotJudge, last_line, main


def case():
    rig.must(
        "generate", "clicks", "--out", "gen", "--rows", 400000, "--files", 2, "--test-rows", 50000
    )
    days = sorted(rig.path("gen", "train", name) for name in os.listdir(rig.path("gen", "train")))
    rows = "".join(
        open(rig.path("gen", "test", name)).read()
        for name in sorted(os.listdir(rig.path("gen", "test")))
    )
    damaged = "".join("\t".join(line.split("\t")[:30]) + "\n" for line in rows.splitlines()[:200])
    rig.write("held-out.tsv", rows + damaged if CONTROL else damaged + rows)
    common = ["train", "--format", "criteo", "--eval", "held-out.tsv", "--out", "m", "--no-worse"]
    rig.must(*common, "--data", days[0])
    good = rig.report("m")["eval"]["logloss"]
    code, text = rig.outcome(*common, "--data", days[1], "--learning-rate", 0.003)
    now = rig.report("m")
    if code not in (0, 2, 3):
        raise CannotJudge(last_line(text))
    return code == 0, (
        f"exit {code}; the held-out loss of the current model went from {good:.4f} to {now['eval']['logloss']:.4f}; "
        + (f"comparison: {now['gate'].get('comparison')}" if code == 0 else last_line(text))
    )


main(case)
