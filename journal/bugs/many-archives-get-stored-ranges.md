# With over 64 archives, a grant's ranges count stored bytes

**Found by** a model acting as an independent tester. A worker with its own parser got 31,707 of 100,000 rows, with exit 0.

**Cause.** The planner does not look into every small file, and ends such a piece at the stored size. The client passed that on.

**Fix.** For a file that is granted whole, the client reads its first bytes. If it is an archive or Parquet, the range ends at 2^64 - 1. Plain files keep their size.

**Cost.** One small read for each such file, in workers that call `AwaitGrant` or `PeekGrant`.

**Tests.** `tests/bugs/reading/many-archives-get-stored-ranges.py`.
