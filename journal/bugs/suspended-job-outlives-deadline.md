# A suspended job without its command ignored its deadline

**Found by** a model acting as an independent tester, before release 0.3.0. The next night for its `--out` waited behind it.

**Cause.** Agents judged only the running job's deadline.

**Fix.** The master's agent judges those of suspended jobs too.

**Cost.** None.

**Test.** `tests/bugs/job-control/suspended-job-outlives-deadline.py`, which fails without the fix.
