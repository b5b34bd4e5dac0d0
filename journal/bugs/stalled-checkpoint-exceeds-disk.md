# A replica's files pass three times its shard

Models found it while measuring [checkpoints](../checkpoints.md).

A checkpoint that hangs or crawls now holds the log back. After a restart on a crawling disk, the excess did not show either: four moments of restart gave at most 2.92 shards, in `CrawlingSnapshotTest.DiskHoldsUnderThreeShardsAfterARestart`.

**A joiner that falls behind.** A primary kept its log for any joiner that still advanced, without a bound. Now the joiner starts over once the log has outrun it for 10 s despite yields, is past its budget, and leaves it further behind than an empty replica. So no progress is thrown away.
Judging after 18 s of the copy instead gave 3.001 shards.

**Cost.** A hopeless joiner is sent snapshot after snapshot. One that gains, but less than three bytes in four, can still take its primary past three shards until it is level.

**Test.** `FullShardTest.DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind`.
