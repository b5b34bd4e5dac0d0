# `deep` lost its unit of weights after a night of ones

**Found by** following a tester's lead. A night of weight 1,000 after one of weight 1 had 0.8% more loss than the same rows at weight 1.

**Cause.** A unit of 1 was taken for the sign of an older series, which must not divide heavy weights.

**Fix.** A series records that it divides them. The losses are now equal.

**Test.** `tests/bugs/weights/deep-loses-its-unit-after-a-night-of-ones.py`.

**Cost.** None.
