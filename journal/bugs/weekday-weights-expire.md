# Weights in use expired

**Found by** a model acting as an independent tester. The weekend effect vanished on the 31st night.

**Cause.** Only a gradient other than 0 cleared the idle mark, and a value in all rows got 0.

**Fix.** Already fixed by the work for 0.3.0: such a weight gets a trace of a gradient. The same mistake remained in three places. The factors of such a value now get a trace too. So does a weight whose gradient thinning drops. And a trace no longer brings L2, which wore the weight away with no gradient to hold it.

**Cost.** A warm start of 10 million rows or more thins only the pushes to new weights, unless it has `--expire-after 255`. In [an earlier trial](../thinned-pushes.md) that dropped 28% of the keys instead of 79%.

**Tests.** `tests/bugs/learning/weekday-weights-expire.py`, and `src/models/lr/thinning_test.cc`.
