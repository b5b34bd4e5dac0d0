# A replica's files pass three times its shard

Models found it while measuring [checkpoints](../checkpoints.md).

A checkpoint that hangs or crawls now holds the log back. After a restart on a crawling disk, the excess did not show either: four moments of restart gave at most 2.92 shards, in `CrawlingSnapshotTest.DiskHoldsUnderThreeShardsAfterARestart`.

**A joiner that falls behind.** A primary kept its log for any joiner that still advanced, without a bound. Now the joiner starts over if it still loses ground a minute after the log first outran it, or 10 s on a link under 0.5 MB/s. The log must also be past its budget, and the joiner further behind than an empty replica.
A first rule asked only that it be outrun for 10 s. That restarted a healthy copy in `slow-joiner-count`.

**Cost.** A hopeless joiner is sent snapshot after snapshot. One that gains, but less than three bytes in four, can still take its primary past three shards until it is level, and one that does not for that minute.

**A link of just over 0.5 MB/s.** Bytes that arrived counted as a joiner's progress only on a link below that mark. Just above it, an entry of 4 MiB took 7 s, and after 5 s the joiner counted as stuck. Training then stopped yielding, and the log's growth was not even counted.

| The primary's peak on disk, at 0.6 MB/s | Shards |
| --- | --: |
| Giving up on the joiner after 10 s, not 60. Our first guess, undone | 10.8 |
| Arriving bytes count on any link | 3.25 |
| And a joiner without headroom keeps training yielding between its phases | Under 3 |

The last costs up to 5 s more of yielding, while a joiner that was already being yielded to finishes its snapshot.

**Tests.** `FullShardTest.DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind`, and the quicker joiner beside it.
