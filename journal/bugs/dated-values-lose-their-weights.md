# A column of two dated names was switched off

**Found by** a model acting as an independent tester, at 99f2ece. Once `ranker` was down to `rank-2026-05-11` and `rank-2026-08-17`, the night exited 0 and scored both alike.

**Cause.** Any two values with dates were taken for the two sides of a midnight, even if they were mixed.

**Fix.** Mixed values pass with time only if their dates are at most a day apart.

**Cost.** In shuffled input, a column with the night's date and one older date, for late rows, is now learnt.

**Test.** `tests/bugs/columns/dated-values-lose-their-weights.py`, which fails without the fix.
