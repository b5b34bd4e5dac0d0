# A squared output kept the weekend on Monday

**Found by** a model acting as a tester. Monday's mean score was 0.15 too high, where the weekend's rise was 0.40.

**Cause.** The table's constants are in log odds of a click. An amount with a wide range moves by far less, so every effect looked too small to learn.

**Fix.** The constants are multiplied by the output's gain. The error is now 0.01.

**Test.** `tests/bugs/levels/squared-output-keeps-weekend-on-monday.py`.

**Cost.** None.
