# Speed of the click model and of a server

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
