# Without etcd, --deadline never ended the command

**Found by** a model acting as an independent tester, at 71d9c1c. It waited for the store without end.

**Cause.** The deadline was checked only between calls that could block or fail.

**Fix.** `TrainGuard`, a thread, ends the command 10 s after its deadline or 8 s after a signal, whatever it waits for. It writes `--metrics-file` first.

**Cost.** A command that would have succeeded over 10 s after its deadline now exits 1.

**Test.** `tests/bugs/job-control/deadline-ignored-without-etcd.py`, which fails without the fix.
