#!/usr/bin/python3
"""WRONG ANSWER. A series changes its --id from `event.id` to `impression.id`, which are two columns of
the same logs. No check objects, and a copy of a night from before the change is then trained a second
time, with exit code 0.

It breaks the promises of docs/reference/versions.md that the check `uncompared` refuses a series that
"has changed or dropped its --id", and that a whole repeated night is always found.

--control names the columns `event_id` and `impression_id`."""

import shutil

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, run, write_csv

OLD, NEW = ("event_id", "impression_id") if CONTROL else ("event.id", "impression.id")
ROWS = 20000
for night in range(2):
    rng = np.random.default_rng(night)
    site, user = rng.integers(0, 20, ROWS), rng.integers(0, 900, ROWS)
    ids = {OLD: named(f"e{night}-", range(ROWS)), NEW: named(f"i{night}-", range(ROWS))}
    rows = dict(click=clicks(rng, site / 10 - 3), site=named("s", site), user=named("u", user))
    write_csv(f"{night}.csv", rows | ids)
shutil.copy("0.csv", "again.csv")
WORDS = ["train", "--format=csv", "--label=click", "--features", "site,user", "--workers", 1]
WORDS += ["--init", "m", "--out", "m"]
must(*WORDS, "--data", "0.csv", "--id", OLD)
change = run(*WORDS, "--data", "1.csv", "--id", NEW)
repeat = run(*WORDS, "--data", "again.csv", "--id", NEW)
held = int(report("m")["model"]["job"]["series"]["rows"])
end(
    held > ROWS * (1 + (change.code == 0)),
    f"the change of --id exited {change.code} and the copy of the first night {repeat.code}; the "
    f"model holds {held} rows, and the logs have {2 * ROWS}",
)
