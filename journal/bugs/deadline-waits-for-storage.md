# A storage outage held train for minutes past its deadline

**Found by** a model acting as an independent tester, at 71d9c1c. The job had failed, and the command went on reading `--out`.

**Cause.** Five reads each retried for a minute.

**Fix.** The folder is read once. See also [deadline-ignored-without-etcd](deadline-ignored-without-etcd.md).

**Cost.** None.

**Test.** `tests/bugs/job-control/deadline-waits-for-storage.py`, which fails without the fix.
