# --fresh waits for the storage of the job that it replaces

**Found by** a model acting as an independent tester. Still open: `tests/bugs/job-control/fresh-waits-for-old-jobs-storage.py`.

**Cause.** The submission [withdraws the old job's publication](job-replaced-by-fresh-publishes-late.md), and gives that storage the minute that every request gets to ride out a restart.

**Why it stays.** The old job's write may be waiting in a proxy for that very restart. A shorter wait, or none when the new job has another `--out`, lets a discarded job publish after outages that it now cannot. Withdrawing in the background does the same for any job that is shorter than the outage. The wait is bounded, loses nothing, and needs a kill during publication as well as dead storage.
