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

## The eighth at 8f036817

1.5 billion rows of `--seed 901`, on twelve machines of eight cores and twelve storage hosts. One run each, in one loan. All three trained exactly 1.5 billion rows, to a loss of 0.10959.

| | 69e350d6, calm | Calm | With faults |
| --- | --: | --: | --: |
| Launch to published model | 310 s | **143 s** | **162 s** |
| Planning; the end | 11.6 s; 10.7 s | 2.8 s; 7.4 s | 3.3 s; 8.7 s |
| µs for a row: workers; servers | 5.25; 1.67 | 3.22; 1.31 | |
| Rows a CPU-second | 142,000 | 205,000 | 200,000 |
| Bytes for a row: links; disks | 737; 360 | 399; 145 | |
| Longest stall | 2.3 s | 0.9 s | 2.4 s |

The faults: the master was killed, a machine paused for 40 s, two machines went silent at once and came back empty 35 s later, and a machine's servers were killed as the export began.
In the calm run the median machine was 73% busy, so the eighth is within twice its limit. Half of the machines had taken their last step at 133 s, and the last at 136.

**A lost ring found no save point.** We killed a shard's three machines 40 s after the first cut, which was still being uploaded. The continuation began from nothing after 60 s, and we cancelled it. The next night showed why.

## Questions for the night, after the first changes

The eighth met its target with faults. Twelve machines cannot show what a hundred shards cost, or the worst of a hundred machines:

1. Do stand-ins and yielding keep the pace when one machine in six is slowed, and what binds then?
2. Does the loss return to within 0.1% of 0.118185?
3. What does the loss of a random fifth cost? The fifth is `random.Random(2027).sample(range(100), 20)`, fixed before any placement was seen.

## The night that filled a disk

At 8f036817 the night ran at up to 77 million rows a second, and stopped at 72%: etcd had died of a full disk. `deploy/storage.sh` spreads the files with `-shardN-` in their names, and a save point's parts ended in `-shardN.snapshot`. So all of them went to the one host that also ran etcd. No test had used both features.
The parts now have the dash (ad8321ea). The runs below had a script that matched either name.

## The calm night at 1a12758a

One run. **It took 270 s, and the limit was 107 s.** It trained exactly 12 billion rows and 355,873,914 clicks, to a loss of 0.11847 and a calibration of 0.999. It cost 17 core-hours of CPU, or 195,000 rows a CPU-second.

A row took 5.6 µs: 3.45 in workers, 1.40 in servers and 0.73 in the tunnels. Neighbours took 8% of the cores and the hosts' own programs 6%, which leaves 692. That is 97 s of training, with 10 s for planning and the export as before.
**These hosts were quicker than those of the 1,061 s.** On twelve of them the old program's workers took 5.25 µs a row, and not 9.1. So the eighth's factor of 2.2 is the only gain that one loan shows.

| Seconds since launch | Half of the machines | 90% | The last | Tail |
| --- | --: | --: | --: | --: |
| Planning, on one machine | | | 3.6 | |
| Its shard serves | 4.5 | 4.5 | 4.5 | 0 |
| Its first step | 6.8 | 7.4 | 7.4 | 0 |
| Its last step | 252.5 | 253.1 | 254.2 | 1.1 |
| Its part of the model is sent | 262 | 264 | 268 | 4 |
| Published | | | 270 | |

| During training | Least | Median machine | 90% | Most | The most frequent pace setter |
| --- | --: | --: | --: | --: | --: |
| Cores computing, in the worker | 6% | 22% | 23% | 25% | 10% |
| Cores in the server | 5% | 8% | 10% | 12% | 8% |
| Cores sending, in the tunnel | | 4% | | | |
| Cores idle | 30% | **49%** | 53% | 55% | 33% |
| Cores idle with a thread on disk | 0% | 0% | 0% | 1% | 1% |
| Cores lost to neighbours | 1% | 5% | 17% | 42% | 42% |
| The server's busiest thread runs | 13% | 23% | 27% | 33% | 20% |
| The disk is busy | 5% | 7% | 9% | 18% | 18% |

A row took 457 bytes through the machines' links, and 162 to their disks. Storage hosts sent 68 MB/s each, and were 75% idle. Workers' threads waited for weights for 94% of a second in each second, and for input for 16%.

| A step's stage, ms | Median | Slowest 1% |
| --- | --: | --: |
| Waiting for its turn | 0 | 512 |
| The pull | 152 | 1,448 |
| Computing | 38 | 91 |
| Waiting for the log | 27 | 256 |
| The primary's sync | 3 | 38 |
| Replication | 91 | 1,024 |
| The round trip | 215 | 1,448 |

The network's gradients were 16 million rows late on average. Save points of 22, 36 and 54 GB took 11, 15 and 21 s, and by the master's estimate cost 3.3 s together, or 1.3%. The first cut was spoiled when a slowed machine handed over its lead.

**Why the last ones were last.** The tails are now short, and the time goes in every step. In each 20 s the worst machine lost about half of its time, and the master nearly always named it or the next worst: commits waited for it alone. Its worker had yielded, down to 4% of the cores, and it was 15 to 25% busy. So its threads ran for 0.2 to 0.33 of the time when they wanted to. Its server's busiest thread ran for 0.18 to 0.35, and its tunnel for 0.16 to 0.29.
**Both are full now,** and the speed followed them: 44 million rows a second where the thread got 0.18, and 63 where it got 0.34. We did not record which of the server's threads was the busiest.

## The night with faults at 1a12758a

One run, in the same loan. The master was killed at 35 s, and a machine paused from 55 to 95 s. At 140 s the drawn fifth went silent, and it came back empty 35 s later. A server was killed during the export.
**The draw took all replicas of a shard, and the night ended after 372 s,** against a target of 450. It counted exactly 12 billion rows and 355,873,914 clicks, with a loss of 0.11847.

| Stretch | Seconds |
| --- | --: |
| Until the loss, with 6.46 billion rows | 144 |
| Waiting for the shard | 61 |
| The continuation loads a save point of 34 GB | 12 |
| Training, with 0.72 billion rows again | 134 |
| The end, with a server lost in the export | 22 |

A draw that spares every shard was not run. The loan took 476 core-hours, of which the filled disk and our slow noticing cost about 150.

## What stands in the way

- **Speed: the slowest backup.** Every commit waits for all three replicas, and one machine in a hundred runs at a quarter of its speed. Half of the cores wait for it. Its worker has already yielded, and a backup that cannot keep up gains nothing from a commit on two of three. What remains is to take replicas off a machine that stays slow, or to give a backup fewer bytes and less to apply. The first 25 s also run at two thirds of the speed.
- **Loss: 0.24% above the best earlier night, where 0.1% is allowed.** The two calm nights had very different delays and roundings, and their losses agree to 0.01%. So today's changes are probably not the cause, and it lies between cb3e2a31 and 69e350d6. The eighth does not show it. We blamed 150 round trips for the 0.11836 of 15cce076, and that may have been the same fault. [Stand-ins](stand-ins.md) names one suspect. Both of these points [were misread](#the-nights-at-c991e92e).

## Reading the tool's output

A second reader checked the calm night's tables against its records, and they match. `time_table.py` prints two figures that differ from this page:

- It prints 271.8 s, which is the age of the last status, 2 s after the job's own 269.8 s. Its phases sum to more, since scoring runs beside the export.
- It prints 7.22 µs a row for all that kept the cores busy. The 5.6 µs above leave out the hosts' own programs (0.94), the recorder and the kernel's threads.


## Questions for a night whose leads follow steal

The calm night's records show that the pace setter still led its shard for 205 of 234 s. So we had misread it as a backup, and leads now move within seconds (c91eb11a). Only a hundred machines have that much real steal:

1. What does that gain, and which thread of the slowest machine is full then?
2. Is the loss of 0.11847 really worse than the earlier 0.118185? The planted model's loss is 0.11781 on our 4 million held-out rows, and 0.11754 on 2 million. That gap is the same as ours. On the eighth's seed the two sets agree, which would explain why it shows nothing. The earlier nights did not record how many rows they held out, so this night is scored on the 2 million.

## The nights at c991e92e

One calm run and one with faults, in one loan of 246 core-hours. Both counted exactly 12 billion rows and 355,873,914 clicks.

**The calm night took 236 s, and the limit was 105 s.** A row took as much work as at 1a12758a, 3.41 µs in workers and 1.40 in servers, and neighbours took about as much time. So the gain from 270 s is probably that of the leads, although the loans differ.

| Seconds since launch | Half of the machines | 90% | The last | Tail |
| --- | --: | --: | --: | --: |
| Planning, on one machine | | | 2.9 | |
| Its first step | 5.9 | 6.5 | 7.6 | 1.1 |
| Its last step | 222.7 | 222.7 | 224.9 | 2.2 |
| Its part of the model is sent | 229.5 | 231.5 | 235.5 | 4 |
| Published | | | 236.4 | |

| During training | Least | Median machine | 90% | Most | The most frequent pace setter |
| --- | --: | --: | --: | --: | --: |
| Cores computing, in the worker | 10% | 24% | 26% | 28% | 10% |
| Cores in the server | 8% | 9% | 11% | 17% | 8% |
| Cores idle | 32% | **44%** | 47% | 49% | 32% |
| Cores lost to neighbours | 0% | 6% | 14% | 41% | 41% |
| The server's three weights' threads, of one core | 38% | 47% | 56% | 83% | 42% |
| The server's loop, of one core | 14% | 23% | 27% | 40% | 14% |
| Sent, MB/s | 26 | 104 | 142 | 150 | 26 |

One machine was named as the pace setter in 170 of 414 looks, and it was also the last to finish.

**The loss was never worse.** On 2 million held-out rows the night had 0.11824, which is 0.05% above the 0.118185 of cb3e2a31. On 4 million, the night with faults had 0.11843. Those are 0.00070 and 0.00062 above the planted model. If the earlier nights held out 2 million, theirs were 0.00065.
We cannot prove that they did, since they kept no record of it. But on 4 million they would have been 0.00038 above the floor, and four later nights with very different delays all lie within 0.00004 of each other.
**Wrong guess.** We had suspected Adam's partial windows, and planned to bisect with nights. Printing the planted loss of each set took a minute. So a loss should be recorded with its rows, and with the floor.

**Hand-overs spoiled the save points.** Leads moved 30 times in the calm night, and four of its five cuts lost a primary. So it paid for only one whole save point.

**With faults the night took 444 s.** The faults were those of 1a12758a, with the fifth drawn from seed 2028. That draw took a whole shard too. The only sound save point was 75 s old, so 4.1 billion rows were trained again, which cost 80 s. The continuation loaded in 12 s, though half of the machines needed only 6.
It then trained 45 million rows a second, where the job before it had trained 55. By then 13 machines lost over a fifth of their time, and not 9.

## Questions for an eighth with the new planner

One machine has no real links to move a shard over, and cannot hold 1.5 billion rows for long. On twelve:

1. How long does a resize pause a real job, and does the loss hold through it, now that rare ids no longer fade?
2. Does the new planner keep the eighth within 240 s with faults?
3. Is `lr` slower than in release 0.5.0 on real machines?

## The eighth at be94b7fa

Twelve machines and sixteen storage hosts, in a loan of 26 core-hours. These hosts were slower than those of 8f036817: a CPU-second trained 151,000 rows, and not 200,000. Both runs of `deep` counted exactly 1.5 billion rows and 43,090,449 clicks.

| One run each | Seconds | Loss | Longest stall |
| --- | --: | --: | --: |
| Resized from 36 servers to 24, after a minute | 168 | 0.10958 | See below |
| With the faults of 8f036817 | **179** | 0.10960 | 2.9 s |

`nightjar resize` returned after 9.6 s, when the new servers had loaded. The report's longest stall of 2.6 s leaves out that loading.

`lr` trained 1.5 billion rows of `night.py generate --seed 901`, with `--weights 500000000 --matrices 20`. The new build ran first, both times.

| | Seconds | CPU-seconds | Loss |
| --- | --- | --- | --- |
| Release 0.5.0 | 46.2, 43.0 | 1,224, 1,239 | 0.39416, 0.39417 |
| be94b7fa | 36.5, 38.9 | 1,232, 1,178 | 0.39414, 0.39414 |

So on real machines `lr` is no slower. That is before its servers [lost their weights' threads](leads-follow-steal.md).

## Questions for the nights at 6c2de59c

1. Do save points now survive the hand-overs, and what does the calm night take when it pays for them all?
2. Does the loss hold, now that rare ids no longer fade?
3. Does a night with faults end within 300 s if its fifth spares every shard? The seeds 2027 and 2028 both took one. We draw with 2029, and if that takes a shard too, with 2030.

## The nights at 6c2de59c

Three runs in one loan of 365 core-hours. Each counted exactly 12 billion rows and 355,873,914 clicks. **All three missed their targets, on more crowded hosts.**

| | Seconds | Target | Loss | Longest stall |
| --- | --: | --: | --: | --: |
| Calm | **288** | 240 | 0.11823, on the 2 million | 3.5 s |
| With faults; the fifth of seed 2029 took a shard | **483** | 450 | 0.11847 | 62 s |
| With faults; the fifth of seed 2030 left nine shards with one replica | **367** | 300 | 0.11846 | 7.4 s |

In the last run every fault came about 15 s later than before. Three draws in a row had taken a shard, which chance does once in a hundred. So we checked the last two against the placement, and each had indeed hit all three machines of a ring.

The calm night's limit was 107 s, as before: a row took 3.47 µs in workers and 1.45 in servers.

| Seconds since launch | Half of the machines | 90% | The last | Tail |
| --- | --: | --: | --: | --: |
| Planning, on one machine | | | 7.1 | |
| Its first step | 10.5 | 10.5 | 11.7 | 1.2 |
| Its last step | 274.9 | 275.4 | 275.4 | 0 |
| Its part of the model is sent | 281.7 | 284.7 | 287.7 | 3 |
| Published | | | 288.4 | |

| During training | Least | Median machine | 90% | Most | The most frequent pace setter |
| --- | --: | --: | --: | --: | --: |
| Cores computing, in the worker | 6% | 20% | 22% | 25% | 6% |
| Cores in the server | 5% | 8% | 10% | 13% | 7% |
| Cores idle | 30% | **49%** | 53% | 58% | 30% |
| Cores lost to neighbours | 0% | 8% | 20% | 51% | 51% |
| The server's three weights' threads, of one core | 27% | 41% | 49% | 62% | 45% |
| The server's loop, of one core | 7% | 20% | 26% | 37% | 10% |
| Sent, MB/s | 5 | 86 | 137 | 178 | 5 |
| Received, MB/s | 63 | 123 | 137 | 176 | 63 |

**Save points now survive.** Leads moved 71 times in the calm night, and all four cuts made a save point. By the master's estimate they cost 1.9 s together. In the run that lost a shard, the first was estimated at 2.9 s, which put off the second, so 3.0 billion rows were trained again.

**The speed follows the worst machine.** For each 20 s we took the least share of its wanted time that any machine got:

| Calm night | That share, on average | Million rows a second | Their ratio |
| --- | --: | --: | --: |
| c991e92e | 0.34 | 57 | 166 |
| 6c2de59c | 0.24 | 46 | 188 |

So the hosts can explain why 236 s became 288. But the two builds never ran in one loan, so **we have not shown that the later changes gain, or even that they cost nothing.**

## What stood in the way at 6c2de59c

This time the pace setter was only a backup: it sent 5 MB/s. It got a quarter of its time for nearly the whole night, and was slow again in both later runs. Even then it received 63 MB/s, applied three shards on 0.45 of a core, and ran a worker on half a core.

- **Its server could leave.** The job has a server on every machine, and a slow server moves only to a machine without one. Two or three machines were slow for the whole loan. With 95 servers they could have been left out, and the next worst got about 0.33. By the ratio above, that is 60 million rows a second. It was not tried, and `--servers 95` would be the first trial.
- **A commit could skip one backup.** That covers machines that are slow for only a minute. It changes what an acknowledgement means, so it needs new rules for failover, and a proof.
- **The end takes 12 to 14 s.** Some storage hosts take two shards, at about 150 MB/s, and the slowest ends 6 s after half of them. An even spread would gain 5 s at most.

Half of all cores still wait, so cheaper arithmetic in workers would now lower only the night's cost.

## The nights of release 0.6.0

Two loans, of 277 and 451 core-hours. [The first](spare-machines.md#the-first-loan) led to spare machines, and to a cure for the last task's steps. These are the three runs of the second, with default settings. Each counted exactly 12 billion rows and 355,873,914 clicks.
**All three missed their targets.** These hosts were slower than any since 69e350d6: a row took 5.8 µs in workers and 1.9 in servers, against 3.5 and 1.45 at 6c2de59c. The arithmetic has not changed since then, but we did not run that build in the same loan.

| | Commit | Seconds | Target | Loss, on the 2 million | Longest stall | Core-hours of CPU |
| --- | --- | --: | --: | --: | --: | --: |
| Calm | e148203d | **396** | 240 | 0.11822 | 6.6 s | 27 |
| With faults; the fifth of seed 2031 spared every shard | e148203d | **425** | 300 | 0.11823 | 9.0 s | 27 |
| With faults; in a new placement, the same fifth took a ring | 32e46889 | **547** | 450 | 0.11824 | 61 s | 29 |

The master was killed after 35 s, and a machine paused from 55 to 95 s. The fifth went silent at 140 s and came back empty at 175 s, and a server was killed in the export. In the last run each fault came 8 s later.

**The calm night's limit was 158 s.** A row took 8.5 µs: 7.7 in workers and servers, and about 0.8 in the tunnels. Neighbours took about 11% of the cores and the hosts' own programs about 4%, which leaves 685. That is 148 s of training, and 10 s for planning and the export. So the night took 2.5 times its limit, as at 6c2de59c it took 2.7.

| Seconds since launch | Half of the machines | 90% | The last | Tail |
| --- | --: | --: | --: | --: |
| Planning, on one machine | | | 3.4 | |
| Its first step | 6.5 | 7.1 | 7.7 | 0.6 |
| Its last step | 372.1 | 372.7 | 375.5 | 2.8 |
| Its part of the model is sent | 381.5 | 384.5 | 393.5 | 9 |
| Published | | | 396.1 | |

| During training | Least | Median machine | 90% | Most |
| --- | --: | --: | --: | --: |
| Cores computing, in the worker | 9% | 25% | 27% | 30% |
| Cores in the server | 0% | 8% | 11% | 12% |
| Cores idle | 33% | **45%** | 52% | 62% |
| Cores idle with a thread on disk | 0% | 0% | 0% | 1% |
| Cores lost to neighbours | 1% | 9% | 25% | 40% |
| The server's three weights' threads, of one core | 0% | 42% | 52% | 64% |
| Sent, MB/s | 8 | 65 | 99 | 135 |
| Received, MB/s | 41 | 92 | 105 | 120 |

Workers' threads waited for weights for 98% of a second in each second. A step's round trip took 0.3 s, and the slowest 1% took 2 s. A row took 462 bytes through the links. The last two machines to finish had lost over a third of their cores to neighbours.

**The faults cost 29 s,** if the two runs had equal neighbours. The job trained almost nothing for 20 s after the fifth went, and was back at its speed 10 s later, with all replicas after 60 s.
**The lost ring cost about 120 s more:** 60 s of waiting for its machines, about 25 s until the continuation trained, and 523 million rows again.

## What stands in the way of 240 s

In every 10 s of the calm night, the worst machine got about 0.3 of the time that it wanted, and the tenth worst about 0.45. Which machines those were kept changing, and no machine was the pace setter in over a tenth of the looks.
A commit waits for all three replicas, and a step for all 93 shards. So the job runs at the pace of whichever machine is slow just then, and half of all cores wait. Moving servers cannot follow that.

What remains is a commit that skips one backup, and a step that goes on without one late shard's acknowledgement. Both change what an acknowledgement means, and need new rules for failover and a proof. On hosts like those of c991e92e, the night already took 236 s.

## An eighth of each night

This is for `deep`. An eighth of the night, 1.5 billion rows on 12 machines, took 179 s while two machines were lost at once, at commit be94b7fa. Its loss was 0.10960 on 4 million held-out rows.

For `lr`, the full night is 12 billion rows and 4 billion weights. An eighth of it, on 12 machines of eight cores, took 37 and 39 s at commit be94b7fa, where release 0.5.0 took 46 and 43 s.
