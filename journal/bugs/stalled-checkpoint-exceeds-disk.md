# A replica's files pass three times its shard

**Partly open.** Models found it while measuring [checkpoints](../checkpoints.md).

A checkpoint that hangs or crawls now holds the log back. After a restart on a crawling disk, the excess did not show either: four moments of restart gave at most 2.92 shards, in `CrawlingSnapshotTest.DiskHoldsUnderThreeShardsAfterARestart`.

**What remains.** A primary keeps its log for a joiner that still advances, even if it [never catches up](../../tests/bugs/recovery/slowest-joiner-never-catches-up.py). No fix was tried. Dropping that log would start the copy over.

**Test.** `FullShardTest.DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind`, which is expected to fail.
