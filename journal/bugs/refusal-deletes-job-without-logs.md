# A mistyped command deleted the interrupted job

**Found by** a model acting as an independent tester, at 71d9c1c. It happened once `agent.log` was gone.

**Cause.** That log was the only sign that the folder held a job.

**Fix.** See [finished-night-deletes-interrupted-one](finished-night-deletes-interrupted-one.md).

**Cost.** None.

**Test.** `tests/bugs/job-control/refusal-deletes-job-without-logs.py`, which fails without the fix.
