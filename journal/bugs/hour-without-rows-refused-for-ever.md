# An hour without rows was refused for ever

**Found by** a model acting as a tester. A file with only a header made every run exit 2.

**Cause.** The planner's "no rows" counted as a refusal.

**Fix.** Such a file is noted in `_held`. It is new again if it gains rows.

**Test.** `tests/bugs/growing/hour-without-rows-refused-for-ever.py`, `tests/bugs/growing/hour-without-rows-fails-every-run.py`.

**Cost.** None.
