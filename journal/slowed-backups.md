# What a slowed backup does

## The problem

Once [its lead has moved](leads-follow-steal.md), a slowed machine still logs and applies three shards, and commits wait for it. In the night at c991e92e, such a machine got about 0.28 of its time. Its tunnel ran for 0.18, its loop for 0.12, and its three weights' threads for 0.4 to 0.7 together. The busiest was one of those, and it was full whenever it wrote a checkpoint.

## Where a server's time goes

`perf` in [the rig](pace-rig.md), with three machines and 12 files, on busy Zen 5 cores. One run, in ns a row over all three replicas. A row had 4.15 rare ids.

| Threads | Took | The limit, estimated | How it was counted |
| --- | --: | --: | --- |
| Weights | 666 | 400 | About 42 scattered cache lines at 8 ns, and ten updates at 6 |
| Loop | 244 | 90 | 240 bytes through AES-GCM at 3.1 GB/s, and one copy |
| Logs and checkpoints | 176 | 20 | One copy. The rig's disks in memory cost the rest. |

An id with a row touches 1.7 lines and a stamp. One without touches a bucket, 1.4 lines of counts and a stamp. Alone on a core, `bench/embedding_bench --coarse` applies the first in 22 ns and the second in 30 to 50. Most of the samples wait at prefetches, so the weights are within twice their limit.

**Without AVX-512 they were not.** On such a host the weights took 1,500 to 1,750 ns a row, and we first blamed its memory. GCC had taken AdaGrad's vectors of 16 apart through the stack. With vectors of 8, an id takes 29 ns for 75, and the weights about 1,080 ns a row.

A replica's log has about 37 bytes a row. By calculation, 23 are gradients, 9 are row numbers, and 6 are the keys and counts of ids without a row.

## A backup puts entries off

A checkpoint keeps the old rows that change before their turn, within a budget. Entries in the weights' queue count eight times against that budget, as the most that they could add. A slowed backup's queue is long. So in each checkpoint it stopped its log, and with that its shard's commits, for rows that it did not yet hold. Its loop also waited for the whole queue whenever a checkpoint began.

A backup now queues only 4 MiB, and only what fits the budget. Up to 32 MiB more of committed entries stay in the log's tail, where they cost only their size. Beyond that it behaves as before. Acknowledgements still follow the sync, so no promise changed. A backup that takes over has at most 64 MiB to apply, which we estimate at half a second, or two on a slowed machine.

Million rows a second with three of nine machines slowed, as in [the runs for leads](leads-follow-steal.md#what-it-gains). Like runs differ by up to 15%.

| | First host | Second host |
| --- | --- | --- |
| Before | 3.57 | 3.95, 3.89 |
| **Entries are put off** | | **4.15, 4.77** |
| That, and checkpoints at three times the pace, which keeps fewer old rows | | 3.92 |
| The queue does not count as old rows, which breaks the bound on memory | 3.88 | |
| That, and a queue of 256 MiB | 3.68 | |
| No checkpoints, as a limit | 4.07 | |

So it gains 5 to 20%. It has not run on real machines.

## Not built

| Idea | What it could gain | Against it |
| --- | --- | --- |
| Only logging for as long as the machine is slow | All of the weights' time | Spells last a minute or more, which is over a gigabyte for each shard. The longer queue above gained nothing. |
| Rarer checkpoints | None at all gained 8% with no machine slowed, and 14% with three | A small shard would need more disk, and a restart more replay. |
| Cheaper copies of old rows | They add 30 to 45 ns to an id during a checkpoint | A quicker pace, which makes fewer, gained nothing. |
| Sorted row numbers, as gaps | 4.6 of the log's 37 bytes | A sort on the primary, and another stored format. |
| A second round of prefetches for keys whose bucket overflowed | 4% of a server, with the index at its fullest | Far less on average. |
| ChaCha20 for AES | 20 ns a row: 4.0 GB/s against 3.1, with AVX-512 | Not measured on other processors. |
| No checksum on top of TLS | 8 ns a row | It is the log record's own, and also guards the primary's memory. |
