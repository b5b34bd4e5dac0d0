# A window over year, month and day passed an empty partition

**Found by** a model acting as an independent tester. On the first day of a month, a region was empty, and the model was published. In a window of 45 days, that also happened on the tenth.

**Cause.** [Only one folder](window-misses-emptied-partition.md) stands for the new day. `month=02` is taken for it, and no earlier partition has `day=01`. In a long window, no single folder is new.

**Fix.** Three folders in a row that spell a date count as one day.

**Cost.** None measured. In such a table, [one empty day](one-empty-day-hides-unmounted-partition.md) still excuses a partition.

**Test.** `tests/bugs/trained-once/new-month-hides-emptied-partition.py`, which failed before.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
