# A job that was cancelled in the queue ran

**Found by** a model acting as an independent tester, at 71d9c1c. `cancel` said that it was cancelled before it started, and it trained and published.

**Cause.** The ticket was not read again once its command was first in line.

**Fix.** The command swaps its ticket to `starting` before it submits. `cancel` swaps the same ticket, so only one succeeds. The wait for agents reads it too.

**Cost.** A few more calls to etcd at submission.

**Test.** `tests/bugs/job-control/cancelled-waiting-job-runs.py`, which fails without the fix.
