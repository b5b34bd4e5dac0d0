# A worker's first step did not move the bias

**Found by** a model that reviewed the unit tests. Two cases of `LogisticBatchTest` failed once their job had the weight unit that real jobs have: the first step moved the bias 8,000 times too little.

**Cause.** The bias's horizon is at least four clicks' worth of rows, by the mean curvature so far. That mean counted the step's rows but not yet its curvature, so it was zero at the first step and too low after it.

**Fix.** The step's curvature is counted before the horizon is chosen.

**Cost.** None.

**Test.** `LogisticBatchTest.RowsMoveTheBiasAlikeInSmallStepsAndLargeOnes` and `AClickAfterALongSilenceDoesNotThrowTheBias`, which fail without the fix.
