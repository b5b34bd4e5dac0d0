# A window refused a partition that is empty on Sundays

**Found by** a model acting as a tester of [an earlier fix](window-misses-emptied-partition.md). A region that had closed was refused every night too, which `closed-region-refuses-every-window.py` shows.

**Cause.** The new day was judged by the median of the window's days.

**Fix.** The day with the fewest rows decides.

**Cost.** A partition that was empty on one day of the input may be unmounted on a new one, and pass.

**Test.** `tests/bugs/trained-once/quiet-sunday-refuses-window.py`, which failed before.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
