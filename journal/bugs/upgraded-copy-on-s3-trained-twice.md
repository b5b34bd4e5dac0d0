# A night of 0.2.0 was trained again after a move to or from S3

**Found by** a model acting as an independent tester.

**How it showed.** The exact copy exited 0 with 40,000 rows of 20,000.

**Cause.** A file on S3 was known only by its ETag, and any other only by its ends. The hashes of rows that 0.2.0 had stored were not read.

**Fix.** See [the grown file](upgraded-grown-file-trained-twice.md).

**Cost.** The same.

**Test.** `test_a_night_is_known_after_a_move_to_s3` and its opposite in `tests/cluster/test_old_nights.py`. Both trained again before the fix.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
