# Accepted hours got a job each

**Found by** a model acting as a tester, in the first cure for growing folders. One run with `--accept click-rate` pushed every earlier version out of `--keep`, and ended at the level from before the change.

**Cause.** The screening ignored that accept on purpose, so that the series would learn each hour's rate.

**Fix.** It honours the accept, and refused hours whose check is accepted share the job too.

**Test.** `tests/bugs/growing/one-accepted-run-leaves-no-rollback.py`, `tests/bugs/growing/catch-up-ends-at-old-level.py`.

**Cost.** None.
