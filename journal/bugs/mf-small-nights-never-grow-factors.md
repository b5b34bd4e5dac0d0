# Small nights of `mf` hardly grew their factors

**Found by** a model acting as an independent tester. Thirty nights with about one rating for each user ended 20% above one job's RMSE.

**Cause.** Factors start as noise, and grow in proportion to the step. A warm start shrinks its steps to protect what was learnt, and did so before the factors had learnt anything.

**Fix.** A factor whose mean square in a step is below 1.2 times the L2 penalty is restrained less, and one that is still noise by no more than a half (`YoungFactorGains` in `src/models/mf/factorization.cc`). [That leaves 9%](../nights-of-ratings.md#factors-that-have-yet-to-grow), which is a known issue.

**Cost.** A warm start with such factors makes one more pass over a step's gradients, which has not been timed. A first job is unchanged.
Many passes over small nights overfit more: with `--epochs 40`, 12 nights took a history's RMSE from 0.826 to 0.858, where it used to reach 0.842. [High ranks suffered too](mf-small-nights-spoil-high-rank.md), until the threshold followed the rank.

**Test.** `AWarmStartRestrainsAFactorLessUntilItHasGrown` in `src/models/mf/factorization_test.cc`, which fails without the fix.
