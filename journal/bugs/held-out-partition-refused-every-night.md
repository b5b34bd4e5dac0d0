# An empty held-out partition refused every night

**Found by** a model acting as an independent tester. A small held-out table had no rows in a rare region, and `empty-folder` refused each night, even after it was accepted.

**Cause.** [Its partitions](unmounted-partition-drops-rows.md) were judged by those of the training rows.

**Fix.** The history lists held-out partitions apart.

**Cost.** One more field in the history. On the first night that has `--eval`, and the first after the upgrade, an empty held-out partition is refused only if it is a mount point.

**Test.** `tests/bugs/gate/held-out-partition-refused-every-night.py`, which failed before.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
