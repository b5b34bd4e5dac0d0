# Python refused the frame that the model was trained on

**Found by** a model acting as an independent tester. A column held booleans in most rows, and a dozen words in the others.

**Cause.** A column's form was noted only if a fifth of its different values had it.

**Fix.** For booleans, dates and times, a fifth of the sampled rows is also enough. Where they are rarer by both measures, typed values are still refused and must be given as text.

**Cost.** None.

**Test.** `tests/bugs/spelling/mixed-column-refused.py`, which fails without the fix.
