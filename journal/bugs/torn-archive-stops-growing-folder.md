# A torn archive stopped all later hours

**Found by** a model acting as a tester. Every run exited 1 on the same truncated file.

**Cause.** Only exit codes 2 and 3 set files aside.

**Fix.** If a failure names a file, the command reads that file whole. If that fails too, the file is set aside and the others are trained. A refusal that names files sets those apart as well, so a renamed or compacted file no longer holds up new ones.

**Test.** `tests/bugs/growing/torn-archive-stops-growing-folder.py`, `tests/bugs/growing/torn-archive-stops-hourly-jobs.py`, and `test_a_renamed_file_is_not_trained_again`.

**Cost.** None.
