# A conversion of -1 was learnt as none

**Found by** a model acting as a tester. The model predicted 0.70 of the true conversions.

**Cause.** Only the first label was tested for 0 beside -1.

**Fix.** Every logistic label is, and the refusal says to leave an unknown label empty.

**Test.** `tests/bugs/input-meaning/minus-one-conversion-learnt-as-none.py`.

**Cost.** Such input used to pass.
