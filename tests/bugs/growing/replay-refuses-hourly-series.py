#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. `replay` refuses a series of --only-new jobs that has a catch-up of a few hours,
although that job's files are unchanged and passed the gate when they were first trained. A job of
one small late file is refused too. So after a corrected hour, the remedy that the refusal and the
manual name fails, and the hourly command goes on exiting 2 without training anything.

It breaks the promise of docs/reference/versions.md that `replay` "trains each later night again,
with the options that it had", and the advice in docs/reference/growing-folders.md for a trained
file that has other rows.

--control misses no run, so that each job has one hour."""

from rig import CONTROL, end, give_up, run, said
from rig.cron_hours import ROWS, cron, rows_held, write_hour

for hour in range(32):
    write_hour(hour)
    is_missed = 25 <= hour < 30 and not CONTROL
    if hour >= 23 and not is_missed and cron("--keep", 20).code != 0:
        give_up(f"the run after hour {hour} failed")
write_hour(24, seed=1)  # A correction.
if cron().code != 2:
    give_up("the corrected file was not noticed")
replay = run("replay", "model", 1)
write_hour(32)
after = cron()
end(
    replay.code != 0 or after.code != 0 or rows_held() != 33 * ROWS,
    f"replay exited {replay.code} ({said(replay)[:170]}), and the next hourly run {after.code}",
)
