# A replica's files pass three times its shard

Models found it while measuring [checkpoints](../checkpoints.md).

A checkpoint that hangs or crawls now holds the log back. After a restart on a crawling disk, the excess did not show either: four moments of restart gave at most 2.92 shards, in `CrawlingSnapshotTest.DiskHoldsUnderThreeShardsAfterARestart`.

**A joiner that falls behind.** A primary kept its log for any joiner that still advanced, without a bound. Now the joiner starts over if it still loses ground a minute after the log first outran it, or 10 s on a link under 0.5 MB/s. The log must also be past its budget, and the joiner further behind than an empty replica.
A first rule asked only that it be outrun for 10 s. That restarted a healthy copy in `slow-joiner-count`.

**Cost.** A hopeless joiner is sent snapshot after snapshot. One that gains, but less than three bytes in four, can still take its primary past three shards until it is level, and one that does not for that minute.

**Test.** `FullShardTest.DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind`.
