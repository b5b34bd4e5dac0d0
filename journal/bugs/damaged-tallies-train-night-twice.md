# Zeroed tallies had a night trained twice

**Found by** a model acting as an independent tester. The storage kept an upload of the tallies as zeros. A copy of an earlier night was then published, with exit code 0.

**Cause.** Tallies had no checksum. If they did not add up to the trained rows, the master took the worker for one without a `Feed`, and skipped every check of rows.

**Fix.** The server reads the tallies back, and puts their checksum in its part's record. A wrong checksum fails the job, and the same command exports again. For a built-in model, tallies that do not add up are an error too. So are they for any model if an earlier release wrote the record, which has no checksum.

**Cost.** One more request in the export of shard 0.

**Test.** `tests/bugs/files/damaged-tallies-train-night-twice.py`, and `tests/bugs/files/every-file-damaged.py`.
