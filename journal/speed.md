# Speed of the click model and of a server

The last section has [today's figures](#030-against-020). The others are about release 0.1.0.

The tag `baseline` is 4ec7e98. *Quiet* means a 32-core Zen 3 virtual machine (AVX2 only) with nothing else
on it, though its host has other tenants: one binary took from 75 to 92 CPU-seconds within minutes. Each
series had a fresh machine, so compare only within one. *Busy* means a Zen 4 at a load of 60 to 300.
The job is `bench/train.py`: 100M rows, 12 workers, 4 servers.

## Where it ended

Quiet, `baseline` and fff98f6 in turn, every run:

| | `baseline` | Now | Target |
| --- | --- | --- | --- |
| Million rows/s | 5.4, 5.3, 5.7 | 12.3, 12.4, 10.8 | |
| Million rows per CPU-second | 0.456, 0.457, 0.477 | 1.30, 1.32, 1.20 | |
| Times Vowpal Wabbit | about 3.1 | 8.63, 8.77, 8.13 | 8.5: met by the median only |
| 400-key frames, million keys per CPU-second | 15.1, 13.5, 15.5 | 19.2, 16.8, 18.2 | 26: **missed** |
| Their slowest 1%, ms | 69, 68, 61 | 50, 68, 46 | |
| 25,000-key frames | 30.4, 30.3, 29.2 | 27.8, 30.2, 29.6 | 90: **missed** |
| Their slowest 1%, s | 1.1, 1.5, 1.3 | 2.6, 2.5, 2.5 (**worse**) | |
| Best shape, million rows/s (another series) | | 16.8, 18.0, 17.3 | 26: **missed** |

The ratio was meant to stand for 2M rows per CPU-second. Vowpal Wabbit does 150,000 here, not 228,000, and
we did not reach 2M on any machine.

## The largest gain was a processor that nobody had profiled

All tuning had been done with AVX-512. The first quiet run gave 3.7 times Vowpal Wabbit, with **55%** of
the whole job in finding fields: Highway 1.0's `Compress` is one instruction there, and a slow emulation
with AVX2. A table of bit places took `input_bench --avx2` from 950-1,160 ns a row to 380-400 (busy), and
is most of the gain over `baseline`. We had expected to work on numbering keys, which led the other profile.

## The worker

CPU-seconds of the job, quiet, in three rounds. The machine grew faster as they went.

| Variant | 1 | 2 | 3 | Kept |
| --- | --: | --: | --: | --- |
| All columns numbered in one table | 91.4 | 96.6 | 84.7 | Yes |
| "Number columns with few values as they are parsed" | 93.0 | 95.4 | 83.7 | No |
| That, without merging pushes (below) | 96.8 | 97.4 | 81.6 | No |
| That, with merging, and hashing in short passes | 91.6 | 90.1 | 75.4 | The passes |
| The last, with the heap on huge pages | 92.9 | 87.6 | 74.8 | No |

Emulated 64-bit multiplications make one long chain, and short passes let vectors overlap. On the busy
machine that showed nothing, and it was first reverted. Even the quiet gain is within the drift between
rounds; the kernel's share of the profile fell from 15.3% to 12.9%.

**Larger steps**, one run each in round 1: 116.7 CPU-seconds at 8,192 rows, 91.6 at the default of about
26,000, and 88.2 at 65,536. The loss was the same on this data; `step-size.md` has data where it is not.

## Merging pushes

`key-path.md` has the design that replaced this one.

Each logged push is sent twice, written three times and applied three times. So the primary now adds up
an entry's bfloat16 pushes for each key. The sums go in the same entry as their steps, so they commit or
vanish together, and ahead of the step that closes their window, so that only rounding changes.

The table that finds a key's sum holds mere hints: a wrong one makes a second sum, which is harmless. It
needs no probing, clearing or branches. It was cold at every frame, though, and took 7-8% of the job until
its slots were prefetched a run ahead; now it takes 4-6%.

On loopback merging about pays for itself: see the table above, where it did shorten the wall time (10.4,
10.7 and 9.3 s against 11.6, 12.1 and 9.8). With 400-key frames it gave 14.9 million keys per CPU-second in one run,
against 13.7, 12.5 and 11.7; with 25,000, 22.4 against 20.2, 20.7 and 21.3. It is kept for small machines,
where a byte on the network costs 2.9 ns. That gain is reasoned, not measured side by side.

It has a price. Work moves from backups to the primary, so a lone saturated shard with 25,000-key frames
fell from about 60 to 50 million keys a second, and its slowest steps take twice as long. We did not isolate
the cause of the latter. In a job every server is a primary and two backups, so that work evens out.

**Packed keys.** Sums are sorted into regions of 65,536 rows and logged at 4 bytes, not 6. That costs 2% of
the job. We guessed that the disk bound the 24-worker job, and that this would shorten it. It did not: 6.2 s
before, and 6.0 to 6.5 s after, with 3.1 GB written. It too is kept for the bytes to backups.

## The rest of the list

| Idea | Result | Kind |
| --- | --- | --- |
| Gathering steps for up to 100 ms | 400-key frames: 18.8, 18.1, 19.2 with it, and 20.0, 19.9, 18.1 with the wait set to 0. No gain: a saturated primary gathers anyway while an entry is on its way. Light load was not timed. | Built |
| Two copies, not three | 24 workers, 8 servers: 97, 98, 100 CPU-seconds against 101, 107, 108, and 5.5 s against 6.5. One shard: 24.3 and 40.7 million keys, one run each. Not worth the risk in `replication.md`. | Built |
| Lazy backups | Backups' updates are about 11% of the job. They are only put off, since a snapshot needs them, and a failover would have to replay up to 256 MB of log. | Upper bound from the profile |
| io_uring | With 400-key frames system calls take 33%, of which 27 are inside `sendmsg` and `recvmsg`, which io_uring also runs. At most 7% is left to gain. | Upper bound from the profile |
| Keys sent once for pull and push | Saves 4 of the 12 bytes that a key costs between worker and primary. On loopback the copy into sockets is 1% of the job. On small machines it might save 12 ns a key, perhaps a tenth of a server's time. It needs state for each connection, and **is worth building**. | Arithmetic; not built |

## What bounds the missed targets

The job's profile, quiet: reading and parsing 30% (hashing 13, finding fields 8, the kernel's copy 4),
numbering keys 15%, margins and gradients 6%, routing 2%, servers' tables 21%, merging and packing 8%.

**400-key frames.** The target allows 31 µs a frame over three copies, and we take 44. The kernel has 15 of
them, tables and merging about 14, and the rest goes to parsing 40 sections, the ledger and allocation.

**25,000-key frames.** The target allows 22 ns for a key's pull and push. A random access to a 200 MB table
costs 8 to 15 ns on these machines (`weights-layout.md`), and a key needs one for the pull and up to one on each
copy. An entry holds only some ten such frames, so merging removes few. Before packing, the busy profile
was tables 40%, merging 15% and copying 15%. Even two copies reach under half the target.

**26M rows/s.** That is 3.85 s for the job. Starting and exporting take about 1 s, and in between the rate
levels off at 20M rows/s (over three epochs too) with only 16 cores busy. So the bound is waiting, not
CPU time. Two copies, 8M weights or up to 32 workers and 12 servers did not get under 5.3 s. The suspects
are commits on the one disk that all copies share, and the slowest server's thread. We did not tell them apart.

## 0.3.0 against 0.2.0

**Nearly every speed target was missed.** `lr` on text gained 1.12 times by the CPU-second, not 1.65, and Parquet gained 1.9. `mf` is slower.

`bench/whole_jobs.py` ran 71d9c1c and 37efe86 in turn on 16 of the 32 cores of an idle virtual machine: AMD EPYC, family 25, model 1 (Zen 3, AVX2, huge pages on request).
There were five rounds after one to warm up; `long` ran in the first, third and fifth. The input was in the page cache, and nothing had been tuned on its seeds.
The click jobs have 12 workers and 4 servers, and `count` and `mf` their defaults. `count` has no loss, so only its number of rows was compared.

One binary varied by up to 27% between rounds, so a gain under about 1.1 means little unless every round shows it.

CPU-seconds of all processes, every run:

| Job | 71d9c1c | 37efe86 | Gain of the medians | Of each round |
| --- | --- | --- | --: | --: |
| `text` | 38.84, 34.77, 37.01, 41.15, 36.60 | 31.64, 31.63, 37.30, 35.87, 33.10 | 1.12 | 0.99-1.23 |
| `zstd` | 57.39, 51.31, 54.46, 57.38, 53.62 | 48.99, 49.32, 50.38, 55.78, 50.37 | 1.08 | 1.03-1.17 |
| `parquet` | 77.76, 72.53, 78.19, 85.07, 75.64 | 36.77, 42.05, 40.74, 39.77, 41.31 | 1.91 | 1.72-2.14 |
| `csv` | 12.55, 12.39, 13.22, 13.52, 13.19 | 12.09, 11.63, 11.68, 13.20, 12.48 | 1.09 | 1.02-1.13 |
| `crosses` | 14.29, 13.55, 14.24, 14.56, 14.40 | 12.87, 13.56, 14.43, 15.26, 13.58 | 1.05 | 0.95-1.11 |
| `viral` | 12.77, 12.90, 12.40, 13.01, 12.75 | 11.77, 12.31, 12.23, 12.95, 11.88 | 1.04 | 1.00-1.08 |
| `small` | 6.07, 5.55, 6.04, 6.14, 6.16 | 5.68, 5.81, 5.82, 6.01, 5.61 | 1.04 | 0.96-1.10 |
| `epochs` | 49.73, 47.44, 49.52, 50.02, 51.16 | 49.53, 51.47, 48.16, 51.66, 49.60 | 1.00 | 0.92-1.03 |
| `fm` | 41.06, 40.12, 41.12, 40.66, 40.79 | 38.69, 42.49, 40.31, 44.03, 40.03 | 1.01 | 0.92-1.06 |
| `count` | 13.38, 13.39, 13.15, 12.43, 12.40 | 11.05, 13.09, 12.97, 13.13, 12.08 | 1.01 | 0.95-1.21 |
| `mf` | 8.58, 8.35, 8.06, 8.12, 8.38 | 8.54, 8.89, 9.13, 9.17, 8.70 | 0.94 | 0.88-1.00 |
| `long` | 457.22, 508.02, 446.25 | 382.18, 484.15, 382.30 | 1.20 | 1.05-1.20 |

Seconds, and the range of held-out log loss (for `mf`, RMSE):

| Job | 71d9c1c | 37efe86 | Gain | Loss, 71d9c1c | Loss, 37efe86 |
| --- | --- | --- | --: | --- | --- |
| `text` | 3.37, 3.10, 3.25, 3.52, 3.27 | 2.84, 2.91, 3.22, 3.11, 2.91 | 1.12 | 0.38132-0.38134 | 0.38132-0.38135 |
| `zstd` | 5.02, 4.56, 4.86, 5.16, 4.94 | 4.54, 4.88, 4.68, 5.51, 4.92 | 1.01 | 0.38128-0.38131 | 0.38128-0.38129 |
| `parquet` | 7.06, 6.65, 7.04, 7.56, 7.18 | 3.34, 3.72, 3.59, 3.62, 3.60 | 1.96 | 0.38131-0.38132 | 0.38131-0.38136 |
| `csv` | 1.54, 1.55, 1.60, 1.68, 1.60 | 1.51, 1.56, 1.49, 1.58, 1.63 | 1.03 | 0.38948-0.38955 | 0.38946-0.38950 |
| `crosses` | 1.78, 1.66, 1.74, 1.69, 1.79 | 1.60, 1.67, 1.75, 1.78, 1.67 | 1.04 | 0.38975-0.38979 | 0.38974-0.38977 |
| `viral` | 1.72, 1.59, 1.64, 1.64, 1.62 | 1.46, 1.54, 1.53, 1.63, 1.48 | 1.07 | 0.45663-0.45680 | **0.45717-0.45730** |
| `small` | 1.10, 1.03, 1.14, 1.15, 1.14 | 0.99, 1.03, 1.04, 1.10, 1.00 | 1.11 | 0.39316-0.39320 | 0.39313-0.39321 |
| `epochs` | 4.23, 4.04, 4.19, 4.36, 4.40 | 4.29, 4.48, 4.24, 4.57, 4.22 | 0.99 | 0.39049-0.39054 | 0.39047-0.39056 |
| `fm` | 4.24, 4.16, 4.28, 4.38, 4.19 | 4.06, 4.53, 4.33, 4.54, 4.13 | 0.98 | 0.38952-0.38959 | 0.38953-0.38958 |
| `count` | 1.77, 1.75, 1.62, 1.67, 1.63 | 1.55, 1.77, 1.71, 1.86, 1.67 | 0.98 | | |
| `mf` | 3.40, 3.32, 3.14, 3.16, 3.28 | 3.43, 3.57, 3.66, 3.67, 3.51 | 0.92 | 0.51556-0.51557 | 0.51556-0.51560 |
| `long` | 30.13, 33.54, 29.41 | 25.49, 32.00, 25.38 | 1.18 | 0.38723-0.38724 | 0.38723-0.38724 |

`viral` also drifts, and its loss is 0.12% higher. That is the price of [calibrating to the whole night](level.md): in one run each, the default gave 0.45723 with a calibration of 1.047,
and `--level latest` gave 0.45664 with 1.001.

### Beside ps-lite

Another series: 5119314 on an idle 8-core Zen 5 virtual machine that returns free memory to its host, with 6 workers and 3 servers.
The data is `generate clicks --seed 47 --tail 0.01 --files 48 --rows 60000000`. Four rounds in turn after one to warm up, from launch to exit.

| | CPU-seconds | Seconds | Log loss |
| --- | --- | --- | --: |
| 5119314 | 33.6, 30.6, 33.6, 30.8 | 6.4, 6.0, 6.3, 5.8 | 0.3796 |
| 71d9c1c | 35.1, 36.6, 34.1, 36.8 | 6.0, 6.2, 5.8, 6.1 | 0.3796 |
| Tuned ps-lite | 45.0, 36.5, 44.6, 45.2 | 6.9, 5.7, 6.7, 6.7 | 0.3797 |

The tuned driver of ps-lite has a flat table and an AVX-512 parser.
Against 71d9c1c, user time fell from 27 s to 22, and system time rose from 8.5 to 10. That machine pays for [fresh huge pages](overhead.md#huge-pages-for-the-heap).

### The targets

Gains are over 71d9c1c by the CPU-second, unless a line says otherwise.

| Target | Reached | Verdict |
| --- | --- | --- |
| Twice tuned ps-lite per CPU-second | 1.39 (1.19-1.47) | Missed |
| `lr` from text: 1.65 | 1.12 on Zen 3 and 1.11 on Zen 5; 1.20 over a billion rows | Missed |
| 1.5 times the rows a second on 16 cores | 1.12 times 71d9c1c's, at 20.6 million. On 8 cores, 1.09 times ps-lite's and 0.98 of 71d9c1c's | Missed |
| A billion rows at under 300 ns each on Zen 5 | 375 (375-475) on Zen 3, from 448 (438-498). Not timed on an idle Zen 5 | Not shown |
| Parquet no dearer than plain text | 679 ns a row against 552: 1.23 times, from 2.10 | Missed |
| zstd text: 1.4 | 1.08; five epochs over 8 archives, 1.00 | Missed |
| The gains hold for CSV, crosses and `fm` | 1.09, 1.05 and 1.01 | Only for CSV |
| They hold for weights and lists | Timed only [on a busy machine](features-or-codes.md) | Not shown |
| Three quarters of the gain on AVX2 | Whole jobs gained about 1.1 on both processors, on unlike machines. [The worker alone](features-or-codes.md) saves 9% with AVX2 and 22% with AVX-512 | Not shown |
| They survive a viral key, and ids that churn | 1.04 with a viral key. Total churn is [a tenth dearer](features-or-codes.md) than before, on a busy machine | Missed |
| `count` no slower | 1.01, and 0.98 by the clock | Met, within the noise |
| `mf` no slower | 0.94, and 0.92 by the clock, where every run was slower than every run of 71d9c1c. The warm-up round was not. The cause is not known | Missed |
| Custom workers: 1.5 | [1.8 for wide rows whose keys repeat](row-tables.md#whole-jobs-030), and 0.96 to 1.13 for the rest | Mostly missed |
| `mf` timed beside LIBMF's vector build | [2.2 times its speed](factorization-peers.md#beside-libmfs-vector-build), on a busy machine | Done |
| A job's reported CPU time includes the Parquet reader | [Mended](parquet.md). The figures here are the kernel's count for all processes | Done |
| Shorter waits, such as planning over archives | Not in this series: see [start-and-end.md](start-and-end.md) and [level.md](level.md) | Not shown |

Runs on a busy Zen 5 had promised 1.25 for `lr` and 1.2 for custom workers. Neither held on an idle machine.

## `mf` against 0.2.0, again

**The cause is still not known, and nothing was changed.** The job is `mf` of `bench/whole_jobs.py`, on an idle AMD EPYC, in four rounds in turn after one to warm up, which is in brackets. RMSE was 0.51556 to 0.51561 in all.

| | Seconds | User | System |
| --- | --- | --- | --- |
| 71d9c1c | (4.23) 3.97, 3.91, 3.52, 4.08 | (8.66) 8.04, 8.30, 7.21, 7.98 | (1.68) 1.74, 1.51, 1.58, 1.88 |
| a2dda75 | (3.98) 4.01, 3.96, 3.78, 4.32 | (8.60) 8.45, 8.68, 8.13, 9.07 | (1.58) 1.57, 1.43, 1.45, 1.47 |
| With `glibc.malloc.hugetlb=0` | (4.39) 4.42, 4.79, 3.74, 4.36 | (9.20) 9.17, 9.63, 8.13, 9.30 | (1.81) 1.59, 1.82, 1.58, 1.76 |
| Also `arena_max=64` and `top_pad=131072` | (4.13) 3.90, 4.91, 3.92, 4.03 | (8.86) 8.44, 9.77, 8.47, 8.71 | (1.78) 1.71, 1.86, 1.59, 1.54 |

By the medians, a2dda75 takes 1% more time by the clock, which is within the noise, and 3% more CPU time. User time is 7% higher, and was higher in every timed round.

**Huge pages were the wrong guess.** In a profile on a busy machine with AVX-512, clearing them was the largest new symbol, at 9%. But the job is no faster without them.
That machine does not show the loss at all: on 10M ratings, 71d9c1c took 6.7 and 6.0 CPU-seconds, and 656e4a9 took 5.6 and 4.1. The source of `mf`'s training step has not changed since 0.2.0.
Other symbols that only the newer profile has near its top are `CutShortFieldsKernel` (2.3%), `TallyingReader::Add` (1.6%) and `PrefetchRows` (1.3%). The next step is a profile on a processor that has only AVX2.

## Figures of earlier releases

These were measured for earlier releases. A link gives the command, the machine and the runs.

| What | Result | Release |
| --- | --- | --- |
| [One of 16 workers runs at a quarter of the speed](slow-machines.md#what-a-slow-machine-costs-030) | The job lost 4.6% of its throughput (3.7-5.7), on a shared machine. | 0.3.0 |
| `lr` beside Vowpal Wabbit 9.10.0, by `bench/versus_vw.py` | Nightjar trained 8.6 times (8.1-8.8) as many rows for each CPU-second. | 0.1.0 |
| [`mf` beside LIBMF with AVX](factorization-peers.md#beside-libmfs-vector-build) | LIBMF took 2.2 times as much CPU time, for an RMSE that was 0.2% higher, on a shared machine. | 0.3.0 |
| [A custom worker](row-tables.md#whole-jobs-030) pulls and pushes one sparse key | The job took 230 ns of CPU time for a row of 1 float, and 600 ns for 16 floats. If 55% of a step's keys are repeats, it took 130 and 280 ns. Python took up to 22% more than C++. | 0.3.0 |
