#!/usr/bin/python3
"""FALSE REFUSAL. `models/live` began as a copy of `models/base`, and jobs go from `--init base` to
`--out live`. The operator runs `forget` on both, in the order that the manual gives. Every job that
starts afterwards trains to its end and then exits 1 with "has forgotten some values since this job
began; the same command starts the job again". Neither that nor --fresh helps.

That broke the promise of docs/reference/forgetting.md that only a job which "began before the command
ended" fails, and that the same command then starts it again.

--control trains `live` from `base` instead of copying it."""

import shutil
from pathlib import Path

from rig import CONTROL, end, must, run, write
from rig.cron_hours import deliver, text_of

WORDS = ["train", "--format=csv", "--label=click", "--workers", 1, "--servers", 2]
for day in range(3):
    deliver(Path(f"day{day}.csv"), text_of(day, rows=20000))
must(*WORDS, "--data", "day0.csv", "--out", "base")
if CONTROL:
    must(*WORDS, "--data", "day1.csv", "--init", "base", "--out", "live")
else:
    shutil.copytree("base", "live")
write("gone.txt", "u5\n")
for folder in "base", "live":
    must("forget", folder, "--column", "user", "--values", "gone.txt")
night = [*WORDS, "--data", "day2.csv", "--init", "base", "--out", "live"]
runs = [run(*night), run(*night), run(*night, "--fresh")]
end(
    runs[0].code != 0 and runs[1].code != 0,
    f"the job, its repeat and one with --fresh exited {[each.code for each in runs]}, the last with: "
    f"...{runs[-1].last[-90:]}",
)
