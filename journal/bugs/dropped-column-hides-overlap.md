# A dropped column hid an overlap

**Found by** a model acting as an independent tester. A night's files had lost a column, which `--ignore` named. Half of its rows were last night's, and were trained twice.

**Cause.** [Rows are compared across a change](overlap-unseen-after-column-change.md) by reading the files under the old spec, which needs the column. Three things waived the refusal for that: `--ignore`, any lifted objection of `columns`, and a change that was over 8 jobs old.

**Fix.** Only `--accept` waives it: `uncompared`, or `columns` for the very columns that are lost, whose objection says the same. `uncompared:COLUMN` may stay in a job file. The refusal comes once for each old spec.

A real comparison was set aside by reasoning. A row's hash can be unmixed into the sum of its features, but taking the lost column out of that sum means trying each of its values, which fails for ids.

**What stays.** Input of over 256 MiB is still read again for only 8 jobs after a change.

**Cost.** The first night without a column needs `--accept uncompared` beside `--ignore`.

**Test.** `tests/bugs/trained-once/dropped-column-hides-overlap.py`, and `test_a_lost_column_passes_only_by_an_accept_that_names_it`.
