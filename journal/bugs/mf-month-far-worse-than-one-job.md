# A month of small nights of `mf` ends far above one job

**Found by** a model acting as an independent tester, at 99f2ece.

**Cause.** Warm starts shrink their steps to protect what was learnt.

**Tried.** [Restraining young factors less](mf-small-nights-never-grow-factors.md) took the gap from 20% to 9%. [Other update rules](../nights-of-ratings.md#other-update-rules) were no better on all shapes of series.

**Fix.** A young series [starts from a refit](../refit-of-ratings.md) of its earlier nights' files. The month ends 0.3% above one job.

**Tests.** `tests/bugs/learning/mf-month-far-worse-than-one-job.py`. `mf-month-without-its-files.py` moves the files away, and holds since [the ratings are kept](../refit-of-ratings.md#keeping-the-ratings-after-all).
