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
- By calculation the log takes 50 bytes a row in each replica, and the disks took 150. We took the rest for checkpoints, but much of it was [more log, and zeros](disk.md#the-zeros-were-a-third-of-a-deep-jobs-writes).
- The export wrote 12 GB to hosts that served a download at 96 MB/s.

## Questions for a second eighth

1. How many round trips do 1.5 billion rows need? The default of 2,160 is an extrapolation from 20 million, and speed is rows in flight over the trip's length. One machine would take hours for each answer.
2. Once turns do not bind, what does: a worker's own waits, a server's loop, or the network?
3. What do these gain on real links: a pull that travels with the step before it, pulling the slow lane ahead, a process for each replica, and a lower priority for arithmetic?

## The second eighth

The same data and kind of machines. At any time one or two of the twelve lost 20 to 40% of their time to neighbours, and which ones changed. With the tuning of [late gradients](late-gradients.md) this took 150 core-hours.

**One connection is slow.** Between idle machines 100 bytes and their answer took 3 ms, but 2 MB took 30, with BBR or Reno. One flow carried 70 MB/s, four to the same peer 145, and one to each peer 400.
A shard's log is one flow, and a third of that already. This is why a ping had shown nothing, and why 36 servers had helped.

Whole nights, one run each. All but the last had throwaway switches.

| | Trips | Seconds | Loss |
| --- | --: | --: | --: |
| 9 workers, with turns | 7,500 | 876 | **0.10958** |
| Steps of 65,536 rows, no turns, 12 spread shards | 530 | 388 | 0.10973 |
| That with damping, and 24 shards | 530 | 347 | 0.10959 |
| **Defaults as in acbcd099, with faults** | 640 | **357** | **0.10958** |

The faults were those of the first eighth, and a server killed during the export. The longest stall was 2.1 s, the end took 16 s, and a CPU-second trained 135,000 rows. Between faults it ran at 4.9 million rows a second, so they cost about 35 s.

Runs of about 30 s, in million rows a second. Like runs differed by up to 12%, so only the first gain is certain.

| Change | Before | After | Kept |
| --- | --: | --: | --- |
| Together: three times the rows in flight, no turns, a pull that travels with the step before it, slow pulls ahead, 12 spread shards, niceness 10 | 2.62 | 4.17 | All but spreading |
| 24 servers for 12; 36 | 4.68 | 4.99; 5.62 | Up to three on a machine |
| A process for each replica | 4.99 | 4.02 | No |
| Arithmetic at niceness 10; under `SCHED_IDLE`. Later, niceness again | 4.99. 5.95 | 5.57; 5.55. 6.25 | Niceness 5, to spare a shared machine's workers |
| Tasks skip steps to follow the quickest, not the mean: 24 servers, 36 | 5.57, 5.62 | 6.13, 5.95 | Yes. The wait at the bound fell from 28 ms a step to 3 |
| Four times the room for uncommitted rows | 5.57, 5.84 | 5.27 | No |
| Log entries of 256 KiB | the same | 5.58 | No, though a trip fell from 225 ms to 193 |
| With those, pulling before the step is computed | 5.58 | 5.74 | No: it makes weights older |
| A worker leaves cores when its machine loses time | 5.58 | 4.85 | No: the loss was not its doing |

Leaving the keys out of slow pushes saves a tenth of the bytes, by calculation. Pulling the slow lane ahead left the loss of 20 million rows at 0.11802. Neither was timed alone.
Only jobs with standing turns pull ahead. In others it would have let a task miss its own last span at `--staleness 0`, and lose the next gradient of an id that this span admitted.
Without turns, two workers whose limit had room for two steps lost 2.3%. So turns stand only where the limit holds three steps of every task.

Waiting less in one place only moved the wait to another. The machine that is slowest at the moment sets the pace, and the others are 45% idle.

## Questions for the whole night

With 100 shards every step has 100 replies to wait for, and some machine is always slow. Twelve machines cannot show what that costs, nor whether the master, the start and an export of 100 GB keep up.

## The whole night

12 billion rows of `generate ads --seed 907` on 64 two-core hosts, 100 machines of eight cores in five domains, and four cores for the master and etcd. All of it took 470 core-hours.

The faults: the master was killed, a machine paused for 40 s, the 20 machines of one domain went silent and came back empty 35 s later, and a server was killed during the export.
A domain holds one replica of a shard at most. [A random fifth](copysets.md) would be much harsher, and was not tried. One run each, from builds that fully optimize only a step's path.

| | Defaults, cb3e2a31 | 2.4 times the rows in flight, by a throwaway switch |
| --- | --: | --: |
| Rows a step; trips | 54,000; 730 | 131,072; 305 |
| Launch to published model | **724 s** | **591 s** |
| Planning; the end | 3.7 s; 25 s | 3.8 s; 31 s |
| Held-out loss; calibration | 0.118185; 0.995 | 0.118188; 1.000 |
| Ids with a row | 1,004,873,910 | 1,004,873,543 |
| Rows a CPU-second | 130,000 | 141,000 |
| Longest stall; slowest 1% of steps | 4.7 s; 0.86 s | 4.7 s; 1.7 s |
| Round trip: median, slowest 1% | 0.43 s, 1.2 s | 0.72 s, 2.4 s |

Both counted exactly 12 billion rows and 355,873,914 clicks, and replaced no process as silent, hung or slow. Full speed came after about 9 s. The lost domain cost about 15 s, judging by the speed before and after; there was no calm run.

**The loss did not need the trips.** So the next default should not grow them at all, and allow steps of 131,072 rows. That was not done, since an eighth and 100 million rows must be checked at 300 trips first.

Over 200 calm seconds the median machine was 66% idle and lost 4% of its time to its neighbours. Fifteen lost 10% or more, and the worst 30%. It was named as the pace setter most often, but had no machine to move to.

| Runs of 30 to 45 s | Million rows a second | Mean pull, ms |
| --- | --: | --: |
| Defaults | 15.6 | 252 |
| Four times the room for uncommitted rows, and pulling before the step is computed | 17.7 | 191 |
| Without the ten machines that had just lost most time, on 85 of the others | 19.0 | 183 |
| Steps of 131,072 rows | 27.0 | 299 |
| That with 200 servers | 26.4 | 273 |

- Every step needs every primary, and every commit all three replicas. So the worst of 100 machines sets the pace. In 8 s, one to three of them lost over 40%, and a minute later mostly others did.
- At 17 million rows a second a server's one thread is 30% busy, and the tunnel's one thread 28%. **At the 50 million that five minutes need, both would be near 90% on a healthy machine.** So that takes fewer bytes and frames for each row, and not only less waiting.

To try: 300 trips; longer spans; replies in 8 bits; frequent ids and the network on a few shards, with the others' empty frames held back; a tenth of the machines free of servers, so that a slow one's can move; and a warm night.

## Questions for a third eighth

Do 1.5 billion rows keep their loss at 300 trips, or at 150, and does the eighth then end within five minutes? Which length of span is quickest on real links? What do `fm` and a warm night give on the same rows?

## The third eighth

The same data, on twelve hosts, and release builds. These machines did only 100,000 rows a CPU-second, and two lost a fifth of their time or more. It took 97 core-hours. One run each.

| Runs of 35 s | Trips | Million rows a second |
| --- | --: | --: |
| Steps of 131,072 rows, spans of 4. One machine lost 43% of its time | 310 | 4.37 |
| Spans of 8 | 310 | 5.16 |
| That with 24 servers for 36 | 310 | 5.53 |
| Steps of 262,144 rows, spans of 4 | 157 | 5.90 |

| Whole nights | Seconds | Loss | Longest stall |
| --- | --: | --: | --: |
| 157 trips, calm | 290 | 0.10964 | |
| That as the default (edf738f8 before its rebase), with faults | **319** | 0.10964 | 3.2 s |
| The next night's rows, likewise | 355 | 0.11075 | **33 s** |
| `fm` with defaults, calm. Its table ended 97% full | 251 | 0.11222 | |

So faults cost 10% and no loss, 157 trips cost 0.05% against 7,500, and `deep` is 2.3% below `fm`. Full speed came after 6 s, and the end took 11 s.
Machines were now only 25% idle, and the network's products and transpositions took about half of the rest.

The next night was meant to be a warm start, but its command named no parent, so it began from nothing. Its stall came with no fault in force, [probably from one connection](bugs/one-trickling-connection.md).

## Questions for a second night

What do steps of 262,144 rows gain where a step waits for 100 shards, and does the loss hold? Is every row counted once through the same faults?

## The second night

The same data, kind of machines and faults as the first, with the defaults of 15cce076: 152 trips, steps of 262,144 rows and spans of four. One run, of a release build. It took 280 core-hours.

| | |
| --- | --: |
| Launch to published model | **620 s** |
| First rows; the end | 5 s; 34 s |
| Held-out loss; calibration | 0.11836; 1.000 |
| Rows a CPU-second | 143,000 |
| Million rows a second: calm, around faults | 21.6, 15.4 |
| Longest stall; slowest 1% of steps | 12.8 s; 3.4 s |
| Round trip: median, slowest 1% | 1.2 s, 13 s |

It trained exactly 12 billion rows. By a slip in the schedule, the master was killed once more during publication, which did no harm. The cause of the longest stall was not looked for.

**Longer steps were the wrong cure.** We expected 35 million rows a second. But one machine lost 40% of its time to its neighbours, and was named as the pace setter in 256 of 575 looks. The median machine was about 66% idle.
Longer steps hide a machine that is late now and then, and not one that cannot keep up. A slow server moves only to a machine without a server, and the job had left none.
The first thing to try is therefore fewer servers than machines, or taking the worker off the pace setter's machine.

**The loss was 0.15% above that of 730 trips,** where 305 had cost 0.003%. So 150 trips (edf738f8) were taken back in 2212b36d, although the eighth had gained from them. A rule that gave 150 to the eighth alone would only fit the benchmark.
The defaults are now almost those of the 591 s run, with steps of about 132,000 rows for 131,072. Neither size has been run whole with them.

The night's length left no budget for the `count` run, so that question is open.
