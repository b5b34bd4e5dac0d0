# A new column hid an overlap

**Found by** a model acting as an independent tester. A night repeated half of the one before, with one more column. It was published with a note.

**Cause.** A row's hash covers all of tonight's columns.

**Fix.** The first job after a change stores the parent's `InputSpec` in the history. `train` then reads the new files under that spec, and compares those hashes. That one rule covers new, ignored and retyped columns, labels and weights. If the files do not suit the spec, the check `uncompared` refuses the night once.

| Option, ruled out by reasoning | Why not |
| --- | --- |
| Refuse every change | A new column is ordinary work. |
| A second hash in the workers | It cannot see an ignored column, or an old type's feature. |
| Ask for `uncompared` on top of `columns` | A job file may lift `columns` for a column that comes and goes. That check's refusal now says that rows would not be recognized. |

**What stays.** After those jobs, only a whole night is recognized. At first `--ignore` also waived the refusal, which was [a bug](dropped-column-hides-overlap.md).

**Cost.** `train` reads all of the input, on up to 16 threads, for 8 jobs after a change, or for 100 if it has up to 256 MiB. `--accept uncompared` ends that.

**Test.** `tests/bugs/trained-once/overlap-unseen-after-column-change.py`, `test_rows_are_compared_across_a_change_of_columns` and `test_rows_that_cannot_be_compared_are_refused_once`.
