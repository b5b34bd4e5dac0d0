#!/usr/bin/python3
"""A file lacks the column `previous.click`, which is then read from the label, `click`."""

import os
import random

from rig import CONTROL, counts, end, key, train, write_rows

random.seed(1)
name = "previous_click" if CONTROL else "previous.click"


def rows(count):
    for _ in range(count):
        site, before = random.randrange(20), int(random.random() < 0.2)
        yield int(random.random() < 0.05 + site / 100 + before / 4), f"s{site}", before


def without(count):
    return ["click", "site"], (row[:2] for row in rows(count))


for hour in range(8):
    write_rows(
        f"logs/{hour}.csv",
        *(without(20000) if hour == 3 else (["click", "site", name], rows(20000))),
    )
options = ["--data", "logs", "--format", "csv", "--label", "click"]
code, _, message = train(*options, "--model", "count", "--out", "counted")
if code != 0:
    end(0 if code == 2 and not CONTROL else 2, message)
empty = counts("counted")[key(name, "")]

# A held-out file without a feature is to be refused.
os.remove("logs/3.csv")
write_rows("whole.csv", ["click", "site", name], rows(30000))
write_rows("lacking.csv", *without(30000))
aucs = []
for held_out in ("whole.csv", "lacking.csv"):
    code, report, message = train(*options, "--eval", held_out, "--out", "model-" + held_out)
    aucs.append(round(report["eval"]["auc"], 3) if code == 0 else f"exit {code}")
flattered = isinstance(aucs[1], float) and aucs[1] > 0.8
end(
    1 if empty != 20000 or flattered else 0,
    f"{name} is empty in {empty} of the 20000 training rows that lack it; "
    f"held-out AUC with the column: {aucs[0]}, without it: {aucs[1]}",
)
