# Sparse and wide rows

The aim was 2.5 times release 0.1.0 by the CPU-second for `count` and for custom workers, within the
documented memory. **The memory is met and the speed is missed**: `count` gained 2.2 times, sparse
floats 1.7, and wide floats 1.2 to 1.4. `docs/reference/performance.md` has the current figures.

## The problem

In a profile of `count`, the tables took 34% and clearing fresh pages 13%. A key had a 16-byte entry in
an index at most five eighths full, a second copy in a list, and a row. All three doubled by copying,
so 50 million keys took 1.9 times the documented memory. An AdaGrad value took 12 bytes, not 8.

## The layout

| Choice | Why |
| --- | --- |
| The key lies in front of its row | One miss checks the key and fetches the row. |
| Buckets of one cache line: 12 row numbers and 12 bytes of hash | 8 to 16 bytes a key instead of 26 to 51. One comparison searches a bucket. |
| The index is rebuilt in place from the rows; rows grow by `mremap` | Nothing exists twice, and no page is cleared twice. |
| Window sums lie outside the rows | 8 bytes a value. A row that is not in the window is read without a root or a division. |
| Rows move as overlapping vectors | A loop over 9 floats was mostly prologue and remainder. |

Exported values have the same bits as before: the test's hash comes from 0.1.0's own table. Snapshots now
hold closed rows and then the window, and the old three planes still load.

Nanoseconds a key for three tables that take the same steps of 25,000 distinct skewed keys, 31% of them
new. One float a row. The machine was shared, so compare only within a line.

| Change | Read | Push |
| --- | --- | --- |
| 0.1.0 against the new layout (0519933), load over 50 | 34-43 to 15-16 | 41-96 to 18-19 |
| Hashing 64 keys at once, and settling absent keys from the bucket (4ec018b), load 10 | 13.4 to 8.4 | 16.0 to 11.7 |
| Prefetching into the first-level cache; not kept | 8.4-9.2 to 7.5-8.0 | 11.8-12.8 to 10.8-11.5; no gain at width 16 |
| Keys sorted by the top 6 or 8 bits of their hash; not kept | No gain | No gain |
| By the top 12 bits; not kept | 15-19 to 12-16 | 18-23 to 16 |

I guessed that address translation was the limit, as it is for dense weights, and that the worker's sort by
shard could order keys for free. It takes 4,096 buckets a shard to gain a fifth, which is no longer free.
Much of the time was instructions.

## Whole jobs

`count` on 20 million rows, CPU-seconds, one or two runs each on a busy machine:

| Change | CPU-seconds | Kept |
| --- | --- | --- |
| 0.1.0: steps of 2,600 rows, as if it had to learn | 50-68 | |
| The new table, and steps of 69,000 | 20-29 | Yes |
| Steps of 210,000 or 420,000 | 28, 32 against 29 | No: the workers' memory eats the gain |
| 12 workers with steps of 280,000 | 23 against 24-32 | No: it would take cores from small jobs |
| The heap on huge pages | 1.2 less in faults, 4 to 13 more in clearing | No |
| Pushes of 32-bit integers where all fit | A quarter fewer bytes logged; not timed alone | Yes |

## One look-up for three replicas (474cc96)

The primary numbers a push's rows when it admits the step, and logs the numbers and only the new keys. Rows that are numbered but not
committed count as absent, and a new term cancels them. Four look-ups a key became two (one for `count`), and two of three indexes are
not built while they are small. I had put the gain at a twentieth, forgetting that an index is half of a narrow table's fresh pages.

The price is that every replica must hold its rows in one order, warm starts included; a digest in each section checks that. A backup
that takes over first indexes up to 8 million rows. Beyond that many it indexes in bulk as it goes, so large tables save look-ups but little memory.
Dense rows of under four values that start as noise keep their keys, as numbers could make the largest step outgrow a frame.

## Summing at the primary (645edc4)

Twelve workers, steps of 20,000 distinct skewed keys of a million, 24 million in all. CPU-seconds at a load over 100:

| | 0.1.0 | Not summed (bfabbae) | Summed |
| --- | --: | --: | --: |
| 16 floats | 19.6 | 14.2, 15.1 | 11.0, 10.0 |
| 1 float | 6.2 | 4.4, 4.0 | 4.7, 4.5 |

On a quiet machine the summed job was only 1.4 times 0.1.0, not 1.9, and the unsummed one was not timed there.
Narrow rows must repeat far more before summing goes on. The two thresholds are estimates from these runs, and were not swept.
A lone worker is never summed, so that its floats are the same in every run. Nor is bfloat16: its sums would be twice as long, or rounded again.

## Copies, and `count` (bfabbae)

Backups and workers now keep the buffer in which a large frame arrived, checksums use the widest vectors, and `count` pulls only 16,384 keys of a step.
These were not timed apart. Steps of 524,288 rows for `count` gained nothing again: 26.5 and 27.2 user seconds against 26.9 and 27.8, and more in the kernel.

## What is left

A row of 16 floats crosses four sockets and three disks, and may not be rounded. That is eight copies in the kernel, three into the disks' aligned
buffers, one into the entry and three at the worker, then three checksums and four visits to tables: over 20 passes over 64 bytes. At the 10 to 15 ns that a
pass takes in the profile, the floor of this design is about 300 ns a key, before the kernel clears a page or starts a process. No table makes that
2.5 times as fast; `bfloat16` halves the bytes for a worker that asks.

In `count`, finding and changing rows is now an eighth of the time, and applying costs 4 ns a key and replica: one overlapped miss. The workers' reading, parsing and numbering
are about half, and clearing pages 15%.

Not built:

- **Writing entries to disk without the aligned copy,** about 4% of a wide job. Each entry's address would have to match its offset in each replica's file.
- **Reusing the pull's look-ups for the push,** one of the two that are left. Its lines are mostly still in cache.
- **Backups that apply nothing until they must.** It would flatter a job too short for a snapshot, and slow every takeover.
