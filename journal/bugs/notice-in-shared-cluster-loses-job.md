# Lent agents came too late for a notice

**Found by** a tester, which is a model.

**How it showed.** An urgent job's machines got notice. It was lent three others, which had yet to copy another job's replicas away when the notice ended.

**Cause.** The scheduler counted a loan before its agent had come.

**Fix.** Only agents that have come count, with or without notice, so the other job is suspended. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-in-shared-cluster-loses-job.py`, and `SchedulerTest.ALoanCountsOnlyOnceItsAgentHasCome`.

**Cost.** A job may be suspended where a slow drain would have done.
