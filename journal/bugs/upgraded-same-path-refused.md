# New rows at the path of a night of 0.2.0 were refused

**Found by** a model acting as an independent tester.

**How it showed.** A table of 600 columns, written to one path each night, exited 2 as already held.

**Cause.** The same name and first 16 KiB meant that a file had grown. Those bytes may hold only a header, or one column of Parquet.

**Fix.** They count for nothing where the hashes of the first rows differ.

**Cost.** A correction in the first rows of such a file is found only by the rows that the nights share. A night of over 1,000 files has no such hashes, and is refused as before.

**Test.** `test_new_rows_under_a_long_header_are_trained` in `tests/cluster/test_old_nights.py`. Before the fix, its last job exited 2.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
