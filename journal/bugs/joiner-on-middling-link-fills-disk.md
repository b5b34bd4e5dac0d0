# A joiner that falls behind can fill its primary's disk (open)

**Found by** a model, while it wrote a test for a joiner that gains slowly. It was shown on real servers in the simulated world, without a master, and not on real processes.

**How it showed.** A shard has 16 MiB, and one worker sends steps as fast as they are saved. The cells are the primary's peak disk, in shards, over at most 300 s. The bound is 3.

| The joiner's link | Steps of 2 MiB | 4 MiB | 8 MiB |
| --- | --: | --: | --: |
| 220 kB/s | 2.5 | 2.5 | 3.5 |
| 400 kB/s | 2.3 | 3.0 | 4.0 |
| 500 kB/s | 2.8 | 38 | 88 |
| 800 kB/s | 2.5 | 19 | 80 |

**Likely cause,** by reading. From 0.5 MB/s on, a backup does not say that a frame is arriving. If a frame takes over 5 s, `CatchUpThrottle` then takes the joiner for stuck. Training stops yielding, and the log's growth is not counted, so the joiner is not given up either. A master might replace it first; that was not tried.

**No fix was tried.**

**Test.** `FullShardTest.DiskHoldsUnderThreeShardsWhileAQuickerJoinerFallsBehind`, which is expected to fail.
