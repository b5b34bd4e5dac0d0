# Where the deep night's time goes

## Questions for a calm night, before any change

Earlier nights all had faults, and nobody recorded what each machine did. The plan for speed rests on a simulator and on [a rig](pace-rig.md) that disagree about what is full. Only a hundred real machines can say:

1. How long does a calm night take with the default settings, and how far is that from the hardware's limit?
2. On the slowest machines, is the server's thread full, or the tunnel's, or the disk?
3. How long are the tails of training and of the export, and who is last?

## How it is measured

`bench/machine_log.py` runs on every machine, and records each second from `/proc`: the cores' states, the link, the disk, and each program's threads. `bench/night_log.py record` records the job's status. `bench/time_table.py` prints the tables.

The job is the deep night with default settings: 12 billion rows of `generate ads --seed 907` in 24,000 zstd files on 64 storage hosts of two cores. A hundred AMD virtual machines of eight cores each run a worker and a server. Their traffic passes through a tunnel that uses their cores.

## The calm night at 69e350d6

One run, which took 350 core-hours with its preparation. **It took 1,061 s, and the limit was 247 s.** It trained exactly 12 billion rows, to a held-out loss of 0.11846 and a calibration of 1.006.

**The limit** counts the work that was measured as if it were spread evenly and never waited. A row took 13.6 µs: 9.1 in workers, 2.6 in servers and 1.9 in the tunnels. Neighbours took 11% of the 800 cores and the hosts' own programs 3%, which leaves 690. That is 237 s of training. Planning needs 4 s, and 61 GB need 6 s to reach storage.

| Seconds since launch | Half of the machines | 90% | The last | Tail |
| --- | --: | --: | --: | --: |
| Planning, on one machine | | | 41.2 | |
| Its shard serves | 42.3 | 42.3 | 42.3 | 0 |
| Its first step | 44.6 | 45.2 | 45.8 | 0.6 |
| Its last step | 1,017 | 1,019 | 1,021 | 2 |
| Its part of the model is in storage | 1,028 | 1,034 | 1,057 | **23** |
| Its part is read back | 1,034 | 1,045 | 1,059 | 14 |
| Published | | | 1,061 | |

| During training | Least | Median machine | 90% | Most |
| --- | --: | --: | --: | --: |
| Cores computing, in the worker | 12% | 14% | 15% | 18% |
| Cores in the server | 3% | 4% | 5% | 6% |
| Cores sending, in the tunnel | | 3% | | |
| Cores idle | 35% | **64%** | 72% | 75% |
| Cores idle with a thread on disk | 0% | 0% | 1% | 1% |
| Cores lost to neighbours | 1% | 9% | 23% | 43% |
| The server's loop runs | 22% | 29% | 35% | 47% |
| The disk is busy | 4% | 6% | 10% | 19% |

A row took 900 bytes through the machines' links, and 447 to their disks. The storage hosts were 86% idle.

**What they waited for.** Workers waited for weights all the time: their threads did so for 109% of a second in each second, and computed for 22%. These figures and the next table are of the first 409 s, since we lost the rest of the status record.

| A step's stage, ms | Median | Slowest 1% |
| --- | --: | --: |
| Waiting for its turn | 0 | 2,048 |
| The pull | 512 | 3,444 |
| Computing | 152 | 512 |
| Waiting for the log | 45 | 431 |
| The primary's sync | 5 | 91 |
| Replication | 128 | 1,722 |
| The round trip | 1,024 | 3,444 |

**Why the last ones were last.**

- *In every step,* one slower machine. At any time about 17 machines lost over a fifth of their time, and the worst lost half while it was 22% busy. So a thread that wanted to run there got 0.3 of the time. Its server's loop ran for 0.28, and was full. Its tunnel ran for 0.17, and its disk was a fifth busy. The master nearly always named that machine, and as a backup for which commits wait: it had already handed over its lead. The worst machine changed about every minute.
- *In the export,* more work. One server led two shards, and exported them one after the other. It read the first back at 25 MB/s, for 22 s, before it began the second.
- *In planning,* one machine pulled 32 whole archives through its link to sample them. That came with d1b9af60, and no night had been run since.

**What we had wrong.**

- We expected about 560 s, since nights with faults had taken 591 and 620. These hosts were more crowded: workers and servers took 11.9 µs a row, where earlier nights took 7.1. So only runs of one loan compare, and the "110 s that the processors allow" held for other hosts.
- The plan took the slowest machine to be 2.2 times slower, with its tunnel and its server equally full. It was 3.3 times slower, and only the server's loop was full. The rig was right about that.
- The loss is 0.23% above the best earlier night's.

So machines mostly waited, for one that was full. The cures are, in this order: a server whose loop does little, fewer bytes, workers that do not wait for a late reply, and then less work for a row, since the workers' share alone is 160 s here.

## Questions for an eighth, after the first changes

One machine cannot show real steal, tunnels or storage hosts. Twelve machines can answer these, with the old program in the same loan:

1. What do the weights' threads, shorter frames, stand-ins and the cheaper arithmetic gain together, and what binds then?
2. Does the loss hold at 1.5 billion rows, where the best was 0.10958?
3. What do save points cost, and how long does the loss of a whole ring take?

## Questions for the night, after the first changes

The eighth met its target with faults. Twelve machines cannot show what a hundred shards cost, or the worst of a hundred machines:

1. Do stand-ins and yielding keep the pace when one machine in six is slowed, and what binds then?
2. Does the loss return to within 0.1% of 0.118185?
3. What does the loss of a random fifth cost? The fifth is `random.Random(2027).sample(range(100), 20)`, fixed before any placement was seen.
