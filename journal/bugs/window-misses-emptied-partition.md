# A rolling window passed an unmounted partition

**Found by** a model acting as an independent tester. Each night trained the last three days. The newest day's `region=north` was empty, and the model was published.

**Cause.** Both nights shared dates, so [the match](unmounted-partition-drops-rows.md) kept the date, and no earlier partition had the new one.

**Fix.** A value that has rows tonight, and had none then, stands for each of its key's earlier values. [The smallest](quiet-sunday-refuses-window.md) of those partitions decides.

**Cost.** None measured.

**Test.** `tests/bugs/trained-once/window-misses-emptied-partition.py`, which failed before, and `PartitionsTest`.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
