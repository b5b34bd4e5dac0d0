# Discarding a failed job left no note in `--out`

**Found by** a model, by reading the code. A restored store could have revived the job, as it did [a cancelled one](restored-etcd-revives-cancelled-job.md). That was not staged.

**Cause.** `cancel` wrote its note only for a job that ended as cancelled.

**Fix.** `--discard` writes it for a failed job too, and warns if it cannot.

**Cost.** One small write, with the same patience as a cancellation's.

**Test.** `tests/bugs/job-control/discarded-failure-leaves-no-note.py`, which failed before.
