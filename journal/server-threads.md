# A server on several cores

## The problem

A server did nearly everything on its event loop: the network, applying every gradient in three replicas, reads and checkpoints. In the [rig](pace-rig.md) and on a hundred real machines, that one thread was full on the machine that lost most time to its neighbours, and set the job's pace.
On one machine of 32 cores, a commit waited 26 to 33 ms for backups whose loops were applying other shards' entries.

## Where the loop's time went

`bench/pace/run.py --machines 3 --files 8 --seconds 20 --periods 1`, with encryption, sampled by `perf`. It ran on four cores of a Zen 5 host whose other cores were busy, one run each. A row had 4.1 rare ids, of which 82% had rows. Figures are ns a row, over all three servers. The parts come from samples, and add up to a little less than the whole.

| Part | On the loop before | On it after | The limit, and how it was counted |
| --- | --: | --: | --- |
| Finding rows, for three applies and a read | 255 | 0 | 80: 16 look-ups at 5 ns, for misses that overlap |
| AdaGrad, and gathering its rows | 195 | 0 | 60: ten updates at 6 ns, estimated |
| Counts for admission, three times | 100 | 0 | 15: 2.2 ids at 7 ns |
| Checkpoints: old rows and encoding, with their copies | 50 | 0 | 20: 190 bytes, copied once |
| Fresh pages | 55 | 10 | |
| AES-GCM and TLS | 220 | 195 | 165: 580 bytes at the 3.5 GB/s of `openssl speed` |
| The kernel: TCP and waking | 190 | 155 | 25: one copy of those bytes |
| Other copies, checksums and checks | 175 | 145 | 30 |
| **All, by the scheduler's count** | **1,317** | **553** | |

The log's writes and the checkpoints' checksums already had threads of their own. The log's checksums take 14 ns, and stay on the loop.

## Options

| Option | The loop, ns a row | Verdict |
| --- | --: | --- |
| Only backups apply aside | 900, estimated | The primary's apply and its reads are a quarter of the loop. |
| A loop for each replica, with its own connections | 750 for the primary's, estimated | It would still have that quarter, and most of the bytes. Replicas share connections, reports and turns at the disk. |
| More servers on each machine | | Every step goes to every shard, so 100 machines cannot afford it. |
| **A thread for each replica's weights** | **553** | **Chosen.** What is left on the loop goes by bytes. |

## The design

`WeightsQueue` runs applies, reads and checkpoint pieces in the order in which the loop asked for them. The ledger is played on the loop, at the commit, as before. So a read that the staleness bound allows is queued behind every entry that it needs, and its header is made at that moment. The rules for syncs, commits and acknowledgements did not change, and neither did the Spin models.

- **Whoever waits, works.** A loop that needs the weights does the queued work itself, unless the thread has begun it. So the simulator needs no thread, and yet runs the same code. Promotion, the start of a checkpoint and an export wait in this way.
- **The queue holds 32 MiB.** Beyond that the loop works, as it used to. Work under 32 KiB is done at once if nothing is queued, since waking a thread costs about as much.
- **A failure ends the queue.** A backup now finds a bad entry later. No read or checkpoint piece behind that entry is done, and the replica fails at its next poll.
- **Queued entries count as old rows** of a checkpoint under way, at eight bytes for each of theirs, so the bound on that memory holds.
- **A thread that stands still stops the loop** after 2 s, since the master judges only loops. The first form waited for any work that was 0.5 s old (b13fdc5d). Real machines lose time in spells of a second or more, so a backup that was only behind would have held up commits. That was reasoned, and not timed.

## What it gains

From launch to a published model, in seconds, on a quiet virtual machine of 32 AMD EPYC cores. The builds ran in turn: cc650d54, and 718e17f3 before its rebase. Jobs on 8 and 2 cores ran side by side.

| `generate ads` | Cores | Before | After |
| --- | --: | --- | --- |
| `deep`, 20 million rows | 32 | 35.1, 30.5, 35.7 | **23.1, 27.7, 23.6** |
| `deep`, 5 million | 8 | 17.7, 17.9, 18.8 | 17.0, 13.1, 18.6 |
| `deep`, 1 million | 2 | 15.1, 15.1, 15.9 | 15.9, 11.6, 17.6 |
| `lr`, 20 million | 32 | 2.7, 3.5, 3.3 | 2.8, 2.4, 3.8 |
| `lr`, 5 million | 2 | 5.0, 6.4, 6.0 | 5.9, 5.6, 6.4 |
| `fm`, 5 million | 32 | 3.5, 3.2, 3.8 | 3.8, 3.4, 4.3 |
| `mf`, 5 million ratings | 32 | 2.4, 1.8, 2.4 | 2.3, 2.1, 2.3 |

On 32 cores, replication fell from 26-33 ms to 8-11, and a round trip from 90-104 ms to 67-79, of which computing is 52-61. On 8 and 2 cores the processors bind, and nothing changed beyond the noise.

**The threads save no processor time.** That job took 283 to 318 CPU-seconds before, and 283 to 320 after.

### With a shorter log

The same run of the rig at 1ae773a8, which also has the coarse slow lane, row numbers in the log, and replies that stand in. One run each, in ns a row. The files' threads mostly pay for the rig's disks in memory.

| | The loop | The primary's weights | Both backups' weights | Files | All |
| --- | --: | --: | --: | --: | --: |
| Before | 1,317 | | | 769 | 2,085 |
| Threads alone | 553 | 260 | 388 | 489 | 1,689 |
| With the shorter log | **256** | 304 | 362 | 188 | 1,109 |

The fall in the files' time between the first two lines is not the threads' doing: the first run paid more for fresh pages.
Now the primary's weights are the busiest thread. Over three replicas, AdaGrad takes 123 ns, reaching numbered rows 110, and counts 100. A quarter of the second is spent on the row's prefetch, and the rest is spread evenly. Reads could run side by side on further threads, which was not tried.

### Jobs that get no threads

A primary of `fm` or `mf` looks up the rows of each push before it logs it, so it waits for its thread at every step. `fm` was slower in all three pairs above. In five more pairs on four busy cores, the median CPU time rose by 6% for `fm` and 6% for `mf`, and fell by 4% for `lr`.
So jobs whose matrices number their rows keep one thread, as do machines of one core. Threads for their backups alone might gain on a cluster, and were not tried.

**`lr` has since lost its threads too.** We took each role's CPU-seconds from `/proc`, in four pairs of jobs of `bench/whole_jobs.py`, on 16 cores of a quiet host. The builds took turns at going first.

| Against a77cfe63 | Servers | Workers |
| --- | --- | --- |
| `lr`, 60 million rows, with threads | 9.3-9.6 to 10.0-10.6: **+9%** | +2.5% |
| `fm`, 15 million | 0% | 0% |
| `mf`, 3 × 20 million | -1% | +3% |

The servers' 9% are 2% of `lr`'s job. Without threads they took 11% less, in four pairs on five busy cores, where the workers' time also fell by 4% by chance. The workers' ranges overlap, and we did not look into them. What threads would gain `lr` on a cluster was never measured.

One trap: `lr` thins its pushes from an estimated 10 million rows. On an input of just that size the two releases' estimates fell on either side, and the servers seemed to take half as much again.

### The number of servers

Before, nine servers took a third off that job's time. With threads, 6 servers took 24.4 and 24.5 s, 9 took 25.8 and 20.6, and 12 took 31.3 and 20.3, where 3 took 23.1 to 27.7. That is within the noise, so the rule stays: a server for each worker, and at least three.

## Testing

In about half of the simulator's seeds, tasks run after a random delay, and queues are tiny. A build whose reads passed the queue broke the staleness bound in 26 of 100 seeds.

Under the thread sanitizer, two `deep` jobs of 250,000 rows each lost two servers in turn, and gave no report. The second also wrote save points.

**A wrong guess:** we expected the audit to need no change. But it took a step's first apply for its commit, and a worker may now hear of the commit sooner, so 22 of 58 seeds failed. It now runs waiting tasks until it knows the steps that a worker or the master was told of, and then judges as before.

**A bug that 4,850 seeds let pass:** a primary chose a snapshot's draft for a joiner, but opened it only once a piece was written. By then the draft could be finished and renamed, and the primary took the missing file for damage. It wrote another snapshot, which hid the fault until a later seed had a healthy server replaced for it.
A snapshot of one piece used to be known as finished at once, but now its piece waits in the queue. We first waited for that piece (9187fc9a), which took the missing file from 12 of 400 seeds to 2, and so was the wrong cure. A draft is now chosen again until it can be opened at once.

## Not done

| Idea | Why not |
| --- | --- |
| Quicker AES-GCM | It is the largest part of the loop. OpenSSL 3.0 has no code for 512-bit AES. Another library would need a record layer of our own. |
| Fewer copies around TLS | All of the loop's copies are 55 ns a row, and OpenSSL makes its own. |
| Cheaper counts | An id takes 30 ns in each replica, and three fifths of the samples fall on the line's prefetch and its load. Tables already have huge pages. Only counting once would help, and [a failover would lose those counts](admission.md). |
| Backups that copy the primary's rows | A row has 44 bytes, and its gradient 20 or fewer. Bytes cost more than applying does. |
| Rarer checkpoints | They already fill the documented three shards of disk. They are due by bytes of log, so a shorter log makes them rarer. |
| [Commit on two of three](slow-backup.md) | It needs new rules for failover, and their proof. It is the next thing to try if commits still wait for one slow backup. |

## The finer rules

The manual states the rules that a user needs. These complete them.

A backup may put off applying up to 64 MiB of the log that it has synced. It applies the rest before it serves as a primary.
