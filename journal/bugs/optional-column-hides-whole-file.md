# Rows that came again with other optional columns were trained twice

**Found by** models acting as testers of [an earlier fix](optional-column-hides-repeat.md). A file came again with a column filled in, with one of its two optional columns, or under a `key=value` folder. Or half of it came again without its column.

**Cause.** Each of those changes every row's hash, and the one further digest covered only a whole file without all such columns.

**Fix.** A night with optional columns also stores digests and a sample of its rows' *cores*, which leave those columns out. They are grouped by the optional columns that a file fills.
A core may lack what tells two nights apart, so the comparison is narrow:

- Only files that fill different columns are compared. A host that logs the same columns every night is judged against itself as before.
- A whole file needs about 20 different cores.
- A part needs ten shared rows of each label, and at most one changed label for 20 shared clicks. Runs are not sampled, so sorting changes nothing.

**Still open.** Both are expected to fail.

- `optional-column-filled-everywhere.py`: once every file has the column, workers do not know that it was optional. The job's spec would have to carry that, which was not built.
- `optional-column-hides-weighted-part.py`: weighted rows have no sample of cores. Their weight is in the hash, so the test of changed labels cannot tell a recurring total from a repeat.

Nights of earlier releases have no cores, and are compared as before.

**Cost.** Such nights hash their rows once more, and their list of inputs has up to twice the sample. Not measured.

**Test.** `optional-column-hides-whole-file.py` and `optional-column-hides-partial-repeat.py` in `tests/bugs/trained-once`, which failed before. `optional-columns-refuse-no-new-night.py` has ordinary series that must pass.
