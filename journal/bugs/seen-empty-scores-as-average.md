# A rare empty value that training learnt scored as the average

**Found by** a model acting as an independent tester, at 9f74fe1. 60 of 4 million rows were empty and mostly clicked. In half of such columns they scored 0.19, not 0.44.

**Cause.** An empty value counted as seen only if the level sample had drawn one.

**Fix.** Workers look for it in all rows, and each reports a column's first one with its step's share of the sample. A column of an earlier release's model is no longer taken to have seen none.

**Cost.** One vectorized comparison for each value of a column that has never been empty. It was not timed.

**Test.** `tests/bugs/learning/seen-empty-scores-as-average.py`, which fails without the fix.
