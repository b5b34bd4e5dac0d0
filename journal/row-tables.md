# Sparse and wide rows

The aim was 2.5 times release 0.1.0 by the CPU-second for `count` and for custom workers, within the
documented memory. **The memory is met and the speed is missed**: `count` gained 1.7 to 1.8 times, sparse
floats 1.4 to 1.6, and wide floats little or nothing. `docs/reference/performance.md` has the current figures.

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

## What is left

On a quiet AVX2 machine, before the last change, `count` spent about 21% in tables, 8% in `memmove`, 7% in the
kernel's copies, 12% parsing and 12% numbering. So even free tables would give only 2.3 times.

A row of 16 floats crosses four sockets and three disks, and may not be rounded. System calls alone were 47% of
such a job, and tables about a fifth. No table can make that 2.5 times as fast; `bfloat16` halves the bytes for a worker that asks.

Not built:

- **Merging sparse pushes at the primary.** By the distinct keys a row, 24 steps of `count` would shrink from 3.3 to about 1.4.
  But the keys that repeat are the cached ones, and each pays for a further look-up. I estimate a tenth. For a custom worker's
  floats it would also change the order of the additions.
- **Logging row numbers instead of keys,** so that backups skip the index. The primary would have to number rows before
  they commit, and a backup still needs the index when it takes over. About half of two of the four look-ups: a twentieth.
- **`count` without its pull,** about an eighth. Its exact sums are the one check on real processes of a push that refers to its pull's keys.
