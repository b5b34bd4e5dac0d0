#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, an hour without traffic whose writer leaves a file with only a
header makes that run and every later one exit 2 with "--data holds no rows". No --accept lifts it.
The guide has operators alert on exit code 2, so the alert never clears. The same file is taken
without a word if it happens to arrive together with another one.

docs/your-logs.md tells writers to do just that: "For an hour without rows, write a file with only a
header or a blank line." It breaks the promises of docs/reference/growing-folders.md that a run
exits 0 if there is nothing to train, and that a refusal can be ended with an --accept.

--control gives that hour rows."""

from rig import CONTROL, end, give_up
from rig.cron_hours import ROWS, cron, deliver, place_of, rows_held, write_hour

for hour in range(24):
    write_hour(hour)
if cron().code != 0:
    give_up("the first day was not trained")
write_hour(24) if CONTROL else deliver(place_of(24), "click,site,user\n")
runs = [cron()]
for hour in 25, 26, 27:
    write_hour(hour)
    runs.append(cron())
runs.append(cron("--accept", "all"))
end(
    any(run.code != 0 for run in runs[1:]) or rows_held() < 27 * ROWS,
    f"the runs exited {[run.code for run in runs]}, the last with --accept all: {runs[-1].last}",
)
