# One empty day in a window let an unmounted partition pass

**Found by** a model, as the cost of [an earlier fix](quiet-sunday-refuses-window.md).

**Cause.** The window's day with the fewest rows decided whether a partition may be empty.

**Fix.** In a week or more of dated folders, a partition's only empty day is left out. It still counts if it was the latest day, or lies whole weeks or 28 to 31 days before the new one.

**Still open.** With more empty days, the partition may be one that often has no rows, and its folder looks the same when it is not mounted. Judging by the median was built earlier, and refused quiet Sundays and closed regions. `quiet-days-hide-unmounted-partition.py` is expected to fail.

**Cost.** A partition's second irregular empty day in a window needs `--accept empty-folder`, as its first did.

**Test.** `tests/bugs/trained-once/one-empty-day-hides-unmounted-partition.py`, which failed before, and `PartitionsTest`.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
