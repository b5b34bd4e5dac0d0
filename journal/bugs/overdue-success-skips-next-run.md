# After an overdue success, the next run trained nothing

**Found by** a model acting as an independent tester. A `run` without `--init` passed its deadline as it published, and exited 0. The next identical command resumed that job, trained nothing, and exited 0 too. On agents, `jobs` lists such a job as failed, its replicas stay, and `cancel --discard` refuses to remove them.

**Cause.** The command reports a success, but the record stays that of a job that failed as it was publishing. Release 0.4.0 does so only if the write had landed. [Completing the publication](overdue-first-night-publishes-late.md) added a second way.

**Fix.** A custom job that has ended, has its model and has been reported is not resumed.

**The record.** That first fix left `jobs` wrong. Now a command that tries to stop the write and finds the job's version published marks the record as succeeded, so the agents remove its replicas. `cancel` does the same.

**Tests.** `overdue-success-skips-next-run.py` and `overdue-success-stays-failed.py` in `tests/bugs/job-control`. Both failed before.
