#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, a trained file has changed, and the operator runs the command once
with --accept overlap to train that file again, as the manual offers. If another run is training a
new hour just then, the operator's run waits for it, and then trains that hour a second time too. Both
exit 0. The same happens whenever two runs overlap in a series whose job file accepts `overlap`.

It breaks the promises of docs/reference/growing-folders.md that --only-new takes only the files that
the model has not had, and that a run which waits for another "then trains the rest". There,
--accept overlap is said to train the changed file again, and no other.

--control starts the second run after the first has ended."""

from rig import CONTROL, apply_brake, await_rows, end, give_up, release_brake, start, until
from rig.cron_hours import ROWS, command, cron, rows_held, write_hour

for hour in range(24):
    write_hour(hour)
if cron().code != 0:
    give_up("the first day was not trained")
SLOW = ["--step-rows", 10, "--staleness", 0]
apply_brake()
write_hour(24)
first = start(*command(*SLOW))
await_rows("model.state", 10)
write_hour(3, seed=1)  # A correction.
if CONTROL:
    release_brake()
    first.wait()
second = start(*command(*SLOW, "--accept", "overlap"))
if not CONTROL:
    until(lambda: "Waiting" in second.text, 30, "the second run to wait")
    release_brake()
codes = [first.wait(), second.wait()]
end(
    rows_held() > 26 * ROWS,
    f"the runs exited {codes}, and the model holds {rows_held()} rows, where 25 hours and the "
    f"corrected one make {26 * ROWS}",
)
