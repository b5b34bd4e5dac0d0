#!/usr/bin/python3
"""HANG. A job from `--init monday` to `--out tuesday` is interrupted, and the operator runs `forget`
on `monday`, as the manual says to. `tuesday` has no model yet, so `forget` fails there. The job's
command then stands still until its deadline, or else for five minutes, and exits 1 with "the same
command starts the job again". It does not: every repeat resumes the dead job and stands still again.
The values need not even be in the model.

That broke the promises that the same command resumes an interrupted job (docs/reference/jobs.md),
that the version which a job starts from is kept until the job has made its own
(docs/reference/versions.md), and that the same command starts a job again after `forget`
(docs/reference/forgetting.md).

--control forgets nothing."""

from pathlib import Path

from rig import CONTROL, apply_brake, await_rows, end, must, release_brake, run, start, stop, write
from rig.cron_hours import deliver, text_of

WORDS = ["train", "--format=csv", "--label=click", "--workers", 1, "--servers", 2]
for day in 0, 1:
    deliver(Path(f"day{day}.csv"), text_of(day, rows=30000))
must(*WORDS, "--data", "day0.csv", "--out", "monday")
tuesday = [*WORDS, "--data", "day1.csv", "--init", "monday", "--out", "tuesday"]
tuesday += ["--step-rows", 50, "--staleness", 0]
apply_brake()
job = start(*tuesday)
await_rows("tuesday.state", 100)
stop(job)
release_brake()
if not CONTROL:
    write("gone.txt", "u5\n")
    for folder in "monday", "tuesday":
        run("forget", folder, "--column", "user", "--values", "gone.txt")
runs = []
while len(runs) < 3 and not (runs and runs[-1].code == 0):
    runs.append(run(*tuesday, "--deadline", "25s"))
# Advice that works is a right answer too.
is_misled = runs[-1].code != 0 and (runs[-1].seconds > 20 or "--fresh" not in runs[-1].last)
end(
    is_misled,
    f"the repeats exited {[each.code for each in runs]} after "
    f"{[round(each.seconds) for each in runs]} s, the last with: ...{runs[-1].last[-90:]}",
)
