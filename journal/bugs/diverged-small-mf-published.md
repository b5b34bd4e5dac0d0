# A small diverged `mf` job was published

**Found by** a model acting as an independent tester, at 71d9c1c. Its RMSE on its own 900 rows was twice a constant's.

**Cause.** A job of under 1,000 rows is refused only if it has diverged, and that was judged by log loss alone.

**Fix.** An RMSE of 1.5 times a constant's counts as diverged.

**Cost.** None.

**Test.** `tests/bugs/gate/diverged-small-mf-published.py`, which fails without the fix.
