# The embedding table

## The problem

A 16-wide id under `adagrad` took 146 bytes in each replica, and the servers took about twice the time that their work needed.
Half of a row was AdaGrad's sums, and a fifth of the time went to the window's copies. A billion ids need at most 72 bytes each.

## Decisions

**A row** is 34 bytes of bfloat16, two sums and a day's stamp: 44 bytes. Its key, 8 to 16 bytes of index and the checkpoints' byte make 61 to 69. 20 million rows took 63 each.
So the index of the other sparse tables would do, and rows are dropped only at a warm start, by closing the gaps.

**No window.** A push is an update, made where the row lies. Summing an entry's steps before the log was not built. By the counts of distinct ids, eight steps of 4,096 rows would shrink by about 40%.
But a worker's threads already share a step, the sum would cost the primary a look-up for every id, and it would be rounded to 8 bits a second time.

**Keys in the log, and not row numbers** as in the other sparse tables. Numbers would spare backups their look-ups. But the primary numbers a step before it has applied the earlier ones,
and whether an id has a row depends on those: see [admission](admission.md). The slow lane has since [taken its numbers from the pull](bytes-of-a-row.md).

**Random rounding** is seeded by the key, the row's sum and the push's clock. A counter of updates would be state outside the rows. The sum alone stops changing once it is large, and every draw would then be the same.
Unit tests check that 200 steps of a fiftieth of the last bit add up, and pin the resulting bits. SSE2, AVX2 and AVX-512 gave the same ones.

**8-bit gradients** take 20 bytes for 17 values. The linear weight's gradient has another size than the vector's, so it stays a bfloat16.

**A worker sends no gradient** for an id that its last pull found without a row, unless this push alone reaches the threshold. An id so loses fewer than N occurrences in each step that was under way when it was admitted.

**Expiry** by marks in AdaGrad's sums, as for `lr`, fails for a custom worker: the first value speaks for the row, and its gradient may be 0. So every other sparse table that expires has a stamp.

## Speed

`bench/embedding_bench`: 20 million rows, evenly drawn ids, steps of 50,000, in ns of CPU for each id. The machine had 32 cores with AVX-512, at loads of 30 to 70, so differences under a tenth mean little.
Each change was timed right beside the version before it.

| Change, each by itself | Before | After |
| --- | --: | --: |
| Apply: explicit vectors of 16 lanes, and a batch's seeds together. With 16 bytes of gradient, the compiler had used 128-bit vectors | 140 | 104 |
| Apply: each batch waits one turn for its checkpoint stamps | 87 | 83 |
| Count an id again: find a batch's entries before changing any | 94 | 79 |
| The same: prefetch the stamp, and the next line of a page that is nearly full | 70 | 61 |
| The worker's `Push`: explicit vectors, and a batch's divisions together | 32 | 26 |
| The worker's `Get`: write the caller's rows once, in order, instead of clearing and scattering | 22 | 18 |
| The same, for ids without a row, where it lost | 9 | 14 |

In the end:

| An id that is | Route | Server: read | Get | Push | Server: check and apply |
| --- | --: | --: | --: | --: | --: |
| In the table | 7 | 43 | 14 | 21 | 88 |
| Seen for the first time | 7 | 22 | 12 | 8 | 89 |
| Seen again | 7 | 22 | 10 | 7 | 57 |
| Admitted | 7 | 20 | 14 | 23 | 162 |

A throwaway table of fixed size, with no bias, stamps or counts, took 41 ns for a read and 36 for a push on that machine.
So reads are at the limit, and **a push takes over twice as long.** The look-up is about 35 ns of it, and the arithmetic about 20.

## The finer rules

The manual states the rules that a user needs. These complete them.

An id gets its row at its `min-count`th occurrence. Under 1 in 1,000 ids share a count with another, and may get their rows sooner or later than that.
