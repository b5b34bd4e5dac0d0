# The scheduler waited out half of a notice

**Found by** a tester, which is a model.

**How it showed.** It waited 10 s before it suspended the other job, so a copy of 13 s did not fit in 20 s.

**Cause.** Its patience for machines that restart also held for machines with notice.

**Fix.** Under notice it waits 2 s. See [the design](../notices.md).

**Test.** `tests/bugs/notices/scheduler-waits-out-half-the-notice.py`, and `SchedulerTest.ANoticeShortensTheWaitForLentAgents`.
