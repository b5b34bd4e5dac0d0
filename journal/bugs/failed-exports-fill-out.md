# Failed exports filled the room for the next one

**Found by** a model acting as an independent tester. After a job had failed on a full `--out`, three repeats and `--fresh` all failed with room for 1.5 versions.

**Cause.** Each export writes under new names, and only a publication removed the earlier ones.

**Fix.** `train` removes them when it reopens an ended job, or replaces a job for the same folder (`DeadExports`). It lists them before its write to the store, and removes them after it, so none can be a later run's. It withdraws the old run's publication first, and removes nothing if that fails or comes too late.

**Cost.** One more listing when a job is resumed. A withdrawal may use up a version's number.

**Test.** `tests/bugs/files/failed-exports-fill-out.py`.
