# A warm start with small row weights learnt nothing

**Found by** a model acting as an independent tester. New ads spread by 0.0001 instead of 0.61.

**Cause.** Beta and the sums of squares stayed in the parent's unit.

**Fix.** A model records its unit. When that changes 16-fold, beta, the squares and inherited penalties are converted. Weights above 1 and trials count as rows, so dropping them converts nothing.

**Cost.** The model format gains `series`.

**Tests.** `tests/bugs/learning/small-weights-stop-learning.py`, and `src/submit/warm_start_test.cc`.
