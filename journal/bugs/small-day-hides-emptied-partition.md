# One small day switched off the check of empty partitions

**Found by** a model acting as an independent tester. A growing table had three rows of each region in `dt=1970-01-01`. The newest day lacked a region, and the model was published.

**Cause.** [The day with the fewest rows decides](quiet-sunday-refuses-window.md), and a partition of under 100 rows may be empty.

**Fix.** A small partition is left out on a day that had under a twentieth of the new day's rows, [and still has](begun-day-taken-for-stray-day.md). The median would have refused a partition that has a few rows on most Sundays, and none on some.

**Cost.** None measured. A partition that had under 100 rows on a day of ordinary size may still be empty.

**Test.** `tests/bugs/trained-once/small-day-hides-emptied-partition.py`, which failed before.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
