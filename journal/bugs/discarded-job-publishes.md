# A job published after cancel --discard had succeeded

**Found by** a model acting as an independent tester, before release 0.3.0. The job's deadline passed while its master was stalled in the publication. `cancel --discard` exited 0, and the master then woke up and published.

**Cause.** `cancel` took any ended job for one that could publish nothing.

**Fix.** It fails for a job that was ended from outside after it had begun to publish.

**Cost.** Such a job keeps its replicas until it is resumed, or another job for its `--out` starts.

**Test.** `tests/bugs/job-control/discarded-job-publishes.py`, which fails without the fix.
