# cancel missed its owner's suspended job

**Found by** a model acting as an independent tester, before release 0.3.0. It advised ending the urgent job of another owner instead.

**Cause.** It looked only at the running job.

**Fix.** It ends the owner's one suspended job, and names them if there are several.

**Cost.** None.

**Test.** `tests/bugs/job-control/cancel-owner-points-at-other-job.py`, which fails without the fix.
