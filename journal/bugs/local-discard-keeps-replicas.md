# A local cancel --discard deleted nothing

**Found by** a model acting as an independent tester, at 71d9c1c. The replicas stayed, and `train` promised a resume.

**Cause.** Only agents removed them, and a local one exits first.

**Fix.** `cancel` removes them itself, once the servers have ended.

**Cost.** None.

**Test.** `tests/bugs/job-control/local-discard-keeps-replicas.py`, which fails without the fix.
