# A worker's detached helper kept `run` from exiting

**Found by** a model acting as an independent tester, at 99f2ece. The job published, and the command never ended.

**Cause.** The agent inherits such a process, and waited for all its children without a limit.

**Fix.** It waits 3 s, as the command already waited 10.

**Cost.** A local job with such a helper ends 13 s late.

**Test.** `tests/bugs/job-control/helper-process-holds-command.py`, which fails without the fix.
