#!/usr/bin/python3
# Open in some runs: the deviances vary by about 1% with the order of the updates.
"""A series that adds outputs with --init-tables learns the conversions' value worse than a fresh one.

The lender has learnt only clicks.

--control borrows no tables, and compares two fresh models.
"""

from rig import CONTROL, CannotJudge, begin, conclude, must, train

begin(400)
for night in 1, 2:
    sizes = ["--rows", 400_000 if night == 1 else 200_000, "--test-rows", 200_000]
    must("generate", "funnel", "--out", f"night{night}", "--night", night, *sizes)
WORDS = ["--model=deep", "--format=csv", "--label=click"]
must("train", *WORDS, "--ignore=items,conversion,value", "--data=night1/train", "--out=lender")


def deviance_of_value(out, *more):
    labels = ["--label=conversion:given=click", "--label=value:given=conversion:loss=gamma"]
    files = ["--ignore=items", "--data=night2/train", "--eval=night2/test", f"--out={out}"]
    code, report, last = train(*WORDS, *labels, *files, "--accept=all", *more)
    if code != 0:
        raise CannotJudge(last)
    return report["eval"]["outputs"][2]["deviance"]


fresh = deviance_of_value("fresh")
borrowed = deviance_of_value("borrowed", *([] if CONTROL else ["--init-tables=lender"]))
conclude(borrowed > 1.01 * fresh, f"the value's deviance is {borrowed:.4f}, and fresh {fresh:.4f}")
