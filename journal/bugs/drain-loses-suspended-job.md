# Drains lose a suspended job

**Found by** a model acting as an independent tester. Two machines drained while a job was suspended, and exited 0 at once. The job never committed again.

**Cause.** Only a running job's master moved replicas, and a drain waited only for that job. Jobs that had failed or were cancelled could be lost in the same way.

**Fix.** A draining agent stays while any job that can go on expects files on its machine. Such a job's files do not change, so the agent copies them to a machine without a peer, by way of a candidate, and then changes the job's saved state (`roles/handover.h`).
That save is a compare-and-swap, so it fails if a master has taken over since. The master then moves the server as usual.

Resuming the job for the drain was not tried: it would stop the urgent job, whose replicas must move within the same notice.

**Cost.** A drain takes as long as that copy, and all of `--drain-seconds` if no machine can take it. `cancel --discard` spares that.

**Tests.** `tests/bugs/handover/drain-loses-suspended-job.py`, and `drain-loses-cancelled-job.py`, whose job stood still until its deadline before.
