# replay took a small resend for a correction

**Found by** a model acting as an independent tester, before release 0.3.0. `today/` was overwritten with a fifth of its rows and some late ones, and trained with `--accept overlap`. `replay` dropped the rest, with exit 0.

**Cause.** A correction was guessed from the share of rows in common, and of the smaller night at that. The guess also refused a correction that changed every row, and a test had been given an easier workload to suit it.

**Fix.** A night from paths that were used before needs `--accept overlap`. It must then have all the earlier rows, or be the series' only return to paths that it had left: to the same file names, with over two thirds as many rows, for a day that did not have that option itself. Otherwise `replay` exits 2.

**Cost.** A correction that was trained with `--accept overlap` straight after its day, or two such corrections, stop a replay until they are rolled back. One case stays ambiguous, since its history is that of a correction: a whole new night under an old name, given `--accept overlap` that once. `replay` says that it leaves the earlier rows out.

[That guess has since been replaced by an option.](replay-takes-new-night-for-correction.md)

**Test.** `tests/bugs/replay/replay-takes-patch-for-correction.py`, and `tests/cluster/test_candidates.py`, whose correction again replaces every row.
