# An empty folder cost a night a third of its rows

**Found by** a model acting as an independent tester. One of three folders in `--data` was empty, as when a share is not mounted. The night was published with 40,000 of 60,000 rows, and a warning.

**Cause.** An hour may have had no rows, so the listing only warned.

**Fix.** The listing refuses a folder that is named, also in braces, if no file in it has a byte. That serves training, `--eval` and scoring, on every kind of storage. A folder with only `_SUCCESS` or empty files counts as empty, since a copy that has just begun looks the same.

**What stays.** A folder that only a wildcard matches, or that lies inside a named one, may be empty. It could as well be absent, and S3 cannot tell the two apart. [A later fix](empty-subfolder-drops-rows.md) refuses those too.

**Cost.** An hour without rows must be left out, or have a file with a header or a blank line.

**Test.** `ListingTest.ANamedFolderMustHoldInput`, and `tests/cluster/test_doubtful_input.py` on a path, nginx and S3.
