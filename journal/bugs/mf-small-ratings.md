# `mf` depended on the ratings' unit

**Found by** a model acting as an independent tester. Stars times 0.01 gave an RMSE of 0.930 instead of 0.864.

**Cause.** Biases scale with the deviation and factors with its root, but both had the factors' rate and beta.

**Fix.** Biases have their own, unless the deviation is from 0.5 to 2. The RMSE is now 0.864 in all three units.

**Cost.** Servers update such matrices row by row, which is slower. The model format gains `bias_unit`.

**Tests.** `tests/bugs/learning/mf-small-ratings.py`.
