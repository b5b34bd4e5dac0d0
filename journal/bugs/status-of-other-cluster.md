# status showed another cluster's job

**Found by** a model acting as an independent tester, at 71d9c1c. Another master had taken the port, and the clocks fell.

**Cause.** The query named no job.

**Fix.** It does, and another job's master hangs up.

**Cost.** One new field on the wire.

**Test.** `tests/bugs/reporting/status-of-other-cluster.py`, which fails without the fix.
