# Parquet files that were joined were read in part

**Found by** a model acting as an independent tester.

**How it showed.** `cat a.parquet b.parquet | nightjar predict model --data -` gave 5,000 predictions for 10,000 rows, with exit 0. `train` took such a file too.

**Cause.** Only the last footer is found. Where the files have one layout, as without compression, its offsets fit the first file's pages.

**Fix.** If bytes lie before the footer that it does not describe, the reader looks for the seam between two files where the last would begin, and refuses the file.

**Cost.** One more small read of a file whose writer leaves such bytes.

**Test.** `test_files_that_were_joined_are_refused` in `tests/cluster/test_parquet.py`. Before the fix, `predict` exited 0.
