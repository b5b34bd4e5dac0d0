# The deep night on real machines

## Questions for an eighth

On one machine a round trip shares its cores and its one disk with every replica, so it cannot answer these:

1. With real links and twelve disks, what does a step wait for: its turn, the network, a sync, or a core?
2. Do two lanes shorten the trip enough to matter, where a byte costs 3 ns at each end?
3. How many workers, and how many threads each, fill a machine of eight cores?

## The first eighth

1.5 billion rows of `generate ads --seed 901`, in 3,000 zstd files on eight two-core hosts. Twelve AMD machines of eight cores with AVX-512 ran workers and servers, and one of two cores the master, etcd and `train`.
Their traffic passes through a tunnel that uses their cores, and two of them lost 17% of their time to their neighbours. An idle ping takes 2 ms. All of this took 70 core-hours.

Default settings gave 11 workers, 11 servers and steps of 32,768 rows. One run each, from builds that fully optimize only a step's path.

| | Calm, b215af08 with Reno | Faults, 20838fcd |
| --- | --: | --: |
| Launch to published model | **590 s** | **590 s** |
| Planning; export | 2.0 s; 21 s | 2.1 s; 25 s |
| Rows a CPU-second | 115,000 | 113,000 |
| Held-out loss; calibration | 0.10960; 1.007 | 0.10961; 1.006 |
| Ids with a row | 134,069,168 | 134,069,156 |
| Longest stall | 1.0 s | 2.1 s |
| Round trip: median, slowest 1% | 181 ms, 512 ms | 181 ms, 512 ms |

The faults: the master was killed, a server's machine paused for 40 s, and two machines went silent at once and came back empty 35 s later. No shard lost two replicas, and no server was lost during the export.
Both runs counted exactly 1.5 billion rows and 43,090,449 clicks. Around the faults the job kept 85% of its speed. The two builds differ, so the equal times do not show that faults are free.

## What a step waits for

Machines were 50 to 60% idle. Runs of 35 s (the first, 75 s) at adf104e4, with median times in ms:

| | Million rows/s | Pull | Compute | Sync | Replication | Round trip |
| --- | --: | --: | --: | --: | --: | --: |
| Defaults | 3.23 | 27 | 32 | 4 | 54 | 152 |
| One lane | 2.63 | 38 | 38 | 4 | 54 | 152 |
| 24 workers of 6 threads, 12 servers, steps of 16,384 | 3.05 | 32 | 27 | 5 | 54 | 152 |
| 12 workers, 36 servers, `--snapshot-bytes` of 8 GB | 3.84 | 23 | 32 | 2 | 27 | 128 |
| That, with each download held to 40 MB/s | 3.08 | 27 | 32 | 2 | 32 | 152 |
| That without the limit, with Reno for BBR, at b215af08 | 3.17 | 32 | 32 | 2 | 32 | 152 |

- **It is not the disk,** which was the first suspect. Each machine wrote 140 MB/s, and a sync took 4 ms.
- **It is the network, or the wait for a core to serve it.** The kernel's own smoothed round trip on our connections was 10 to 22 ms, while a ping under the same load took 3 ms at the median and 20 for the slowest 1%.
  A trip has at least four such exchanges in turn: the turn, the pull, the leave to send a large step, and replication. Each but the first waits for the slowest of all machines.
- **Wrong guesses.** Bursts of input do not fill the link: a download did not move a ping, and limiting it gained nothing. Nor did the congestion control of our sockets matter.
- A server's one thread is half busy with three replicas. Three times the servers, with rare checkpoints, halved the time to replicate. The two were not measured apart.
- By calculation the log takes 50 bytes a row in each replica, and the disks took 150. The rest is checkpoints, in which nearly all counts of ids change.
- The export wrote 12 GB to hosts that served a download at 96 MB/s.

Not tried yet: no separate trips for a turn or a large step; sending the slow push in pieces; smaller, staggered windows, since half of the workers now push at once; a higher priority for servers than for a worker's threads; and a warm night.
