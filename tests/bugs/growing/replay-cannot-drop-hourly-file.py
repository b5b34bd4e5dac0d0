#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. An --only-new job has trained a bad file beside a sound one. The operator removes
the bad file and runs `replay`. It exits 1 with "No such file or directory" and names no job, and it
does the same with --fewer-files JOB.

It breaks the promise of docs/reference/versions.md: "If some of a night's files have gone, `replay`
exits 2 and names the job. --fewer-files JOB trains that night without them."

--control trains that hour by its folder's name, without --only-new."""

from rig import CONTROL, end, give_up, must, report, run
from rig.cron_hours import ROWS, command, cron, place_of, rows_held, write_hour

for hour in range(24):
    write_hour(hour)
if cron().code != 0:
    give_up("the first day was not trained")
write_hour(24)
bad = write_hour(24, "part-1.csv", seed=1)
by_name = [
    place_of(24).parent if word == "logs" else word for word in command() if word != "--only-new"
]
must(*(by_name if CONTROL else command()))
job = report("model")["model"]["job"]["id"]
bad.unlink()
replay = run("replay", "model", 1, "--fewer-files", job, "--accept", "volume,hours")
reason = next((line for line in replay.err.splitlines() if line.startswith("nightjar:")), "")
end(
    replay.code != 0 or rows_held() != 25 * ROWS,
    f"replay --fewer-files exited {replay.code}, and the model holds {rows_held()} rows of which "
    f"{25 * ROWS} are sound; {reason[:22]}...{reason[-50:]}",
)
