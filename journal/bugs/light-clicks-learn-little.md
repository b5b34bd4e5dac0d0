# Weights of 0.02 and 1 gave a worse model than 1 and 50

**Found by** a model acting as an independent tester. The loss was 3.6% higher.

**Cause.** Beta followed the mean weight, but gradients have the size of a click's.

**Fix.** The unit is the lower of the two means, and thinning uses the weighted click rate.

**Cost.** None.

**Tests.** `tests/bugs/learning/light-clicks-learn-little.py`.
