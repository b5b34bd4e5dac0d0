# Workers that hung before `finish` were never replaced

**Found by** a model acting as an independent tester, at 99f2ece. Three hung after their last step. One was replaced and finished, and the others hung for good.

**Cause.** See [hung-scorers-never-replaced](hung-scorers-never-replaced.md).

**Fix.** Finishing the task ends the trial, and shows that replacing helps.

**Cost.** None.

**Test.** `tests/bugs/hangs/hangs-before-finish-never-replaced.py`, which fails without the fix.
