# A job on a new window of many files was refused in a series of 0.2.0

**Found by** a model acting as an independent tester.

**How it showed.** It exited 2, "already holds rows of 750 of these 1050 files", without `--init`.

**Cause.** Any overlap with an old night of as many files, over 1,000, counted as a repeat.

**Fix.** All files must be known, unless a sample shows that they were saved in another way.

**Cost.** None. A job without `--init` on an old night whose every file has grown still needs `--fresh`, once.

**Test.** `test_another_window_of_many_files_replaces_the_series` in `tests/cluster/test_old_nights.py`. Before the fix, its last job exited 2.
