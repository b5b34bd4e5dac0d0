# A sparse profit got a random level

**Found by** a model acting as a tester. Four nights predicted 0.56 to 1.31 times the mean profit of their own rows.

**Cause.** All margins lay within a bin or two of the histogram from which the level is found, and dithering did not resolve them.

**Fix.** The exact sum of the sample's predictions corrects the histogram, and the dithering is gone. The nights score 1.00 to 1.01.

**Test.** `tests/bugs/levels/sparse-profit-gets-a-random-level.py`.

**Cost.** None.
