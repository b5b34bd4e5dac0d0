# Under L1, a tiny night made known values score as new

**Found by** a model acting as an independent tester, in [the fix for new values under L1](unseen-value-lacks-average.md). After three jobs of 150 rows, 5 to 7 of 99 sites scored under half of what they had.

**Cause.** A warm start of under 200 rows keeps its parent's averages, and so listed none of the weights that it had taken to 0.

**Fix.** It lists them.

**Cost.** None.

**Test.** `tests/bugs/learning/tiny-night-unlists-l1-zero.py`.
