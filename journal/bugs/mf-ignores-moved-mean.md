# `mf` took weeks to follow a change in the level of ratings

**Found by** a model acting as an independent tester. After all ratings rose by 0.3, predictions were still 0.13 low on the seventh night.

**Cause.** The mean is set once, so the biases must carry such a change, and a small night's gradients were cut to 0.15.

**Fix.** The part of the biases' gradients that all of a step's ratings share is not cut. Predictions are 0.03 low on the third night.

**Cost.** None. A single item's or user's drift is still followed at the lower rate.

**Tests.** `tests/bugs/learning/mf-ignores-moved-mean.py`.
