# Rounded ids and respelt dates scored as unseen from memory

**Found by** a model acting as an independent tester of d6052d47.

**How it showed.** Files with these values were refused. But the C library scored `1.23457E+11` as a new id, and so did Python in a list or in a column that also had `unknown`. Both took `1950-02-03 00:00:00` for a new value beside a learnt `1950-02-03`.

**Cause.** Only Python and the service looked for rounded ids, in the whole text of a column of nothing but integers. `RespellAsLearnt` knew no dates.

**Fix.** `ValueScorer` applies the readers' rule for rounded ids to each value and item. A date is refused if it has no weight, and has one with or without its midnight, `T` or `Z`.

**Cost.** Such rows now get NaN or an error. Speed was not measured.

**Test.** `tests/bugs/spelling/strings-in-memory-skip-checks.py`, in which 17 of 18 verdicts are wrong without the fix.
