# `replay` published a night of two epochs without half of its files

**Found by** a model acting as an independent tester. One of two equally long files had gone, and `replay` exited 0 without a word.

**Cause.** A report does not keep `epochs`, so `replay` took the rows times the epochs for a night's rows. [An earlier fix](replay-refuses-compacted-night.md) compared that with `row_count`, which counts each row once.

**Fix.** Both numbers come from `row_count`. If either night lacks it, both come from the reports.

**Cost.** None. For a night of an earlier release, the message still counts each row once for every epoch.

**Test.** `tests/bugs/replay/replay-of-epochs-misses-gone-file.py`, which failed before.
