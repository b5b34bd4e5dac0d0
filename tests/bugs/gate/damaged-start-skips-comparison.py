#!/usr/bin/python3
"""The held-out file starts with 200 damaged lines (0.4%, which is allowed). A clearly worse model must still be refused
under --no-worse. --control puts the same lines at the file's end."""

import os

from rig.case_rig import CONTROL, CannotJudge, last_line, main


def case(r):
    r.must(
        "generate", "clicks", "--out", "gen", "--rows", 400000, "--files", 2, "--test-rows", 50000
    )
    days = sorted(r.path("gen", "train", name) for name in os.listdir(r.path("gen", "train")))
    rows = "".join(
        open(r.path("gen", "test", name)).read()
        for name in sorted(os.listdir(r.path("gen", "test")))
    )
    damaged = "".join("\t".join(line.split("\t")[:30]) + "\n" for line in rows.splitlines()[:200])
    r.write("held-out.tsv", rows + damaged if CONTROL else damaged + rows)
    common = ["train", "--format", "criteo", "--eval", "held-out.tsv", "--out", "m", "--no-worse"]
    r.must(*common, "--data", days[0])
    good = r.report("m")["eval"]["logloss"]
    code, text = r.run(*common, "--data", days[1], "--learning-rate", 0.003)
    now = r.report("m")
    if code not in (0, 2, 3):
        raise CannotJudge(last_line(text))
    return code == 0, (
        f"exit {code}; the held-out loss of the current model went from {good:.4f} to {now['eval']['logloss']:.4f}; "
        + (f"comparison: {now['gate'].get('comparison')}" if code == 0 else last_line(text))
    )


main(case)
