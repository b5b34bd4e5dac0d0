# A month of small nights of `mf` ends far above one job

**Found by** a model acting as an independent tester, at 99f2ece. It is now a stated [limit](../../docs/reference/limits.md).

**Cause.** Warm starts shrink their steps to protect what was learnt.

**Tried.** [Restraining young factors less](mf-small-nights-never-grow-factors.md) took the gap from 20% to 9%. [Other update rules](../nights-of-ratings.md#other-update-rules) were no better on all shapes of series.

**Test.** `tests/bugs/learning/mf-month-far-worse-than-one-job.py`, which passes while the limit is no worse than stated.
