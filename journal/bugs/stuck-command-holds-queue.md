# A stuck command held the queue past its deadline

**Found by** a model acting as an independent tester, at 71d9c1c. Its storage hung, and the agents idled for 80 s.

**Cause.** A thread renewed its ticket while nothing checked the deadline.

**Fix.** The command exits, and its ticket lapses: see [deadline-ignored-without-etcd](deadline-ignored-without-etcd.md).

**Cost.** The next job starts up to 20 s after that deadline.

**Test.** `tests/bugs/job-control/stuck-command-holds-queue.py`, which fails without the fix.
