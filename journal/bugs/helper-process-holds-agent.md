# A worker's detached helper kept a drained agent from exiting

**Found by** a model acting as an independent tester, at 99f2ece. The agent also ignored SIGTERM and SIGINT.

**Cause.** See [helper-process-holds-command](helper-process-holds-command.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/bugs/job-control/helper-process-holds-agent.py`, which fails without the fix.
