# A restored store brought back a job that was replaced or resized

**Found by** a tester, which is a model.

**How it showed.** etcd was restored to before `--fresh`, and the replaced job was continued and published. Restored to before a resize, the earlier job was continued from an old save point, and nobody was told.

**Cause.** The only witnesses of a restore were the marks beside a job's replicas, and they were deleted with those.

**Fix.** Every agent notes each job that the store calls discarded, before it deletes that job's replicas. It shows the note to any later master of that job, which stops as outdated. A command that replaces a job also leaves `cancel`'s note in `--out`, in case all machines are new by then.

We then found that a job that had failed came back in the same way, if its servers' machines were all replaced before the restore. So the delegates also note each run that a master has ended without success.

We first thought of one mark for a whole chain, ordered by job id. But a replaced job is in another chain, and the job before a resize may run again if its successor cannot load. Being discarded is the one step that is never undone.

**Test.** `tests/bugs/witnesses/restore-publishes-replaced-job.py`, `restore-publishes-failed-job.py` and `restored-store-unnoticed-after-resize.py`, and `store_mark_test.cc`.

**Cost.** One small file for each discarded job on each agent, and at most 1,000.
