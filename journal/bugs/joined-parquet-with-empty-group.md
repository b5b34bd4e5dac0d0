# Joined Parquet files that ended in an empty row group were read in part

**Found by** a model acting as an independent tester.

**How it showed.** `predict` gave 100,000 scores for 200,000 rows, with exit 0.

**Cause.** The seam was sought from the offsets of the last row group, which are 0 in an empty one.

**Fix.** The last group with rows is used.

**Cost.** None.

**Test.** `test_joined_files_that_end_in_an_empty_row_group_are_refused` in `tests/cluster/test_parquet.py`. Before the fix, `predict` exited 0.
