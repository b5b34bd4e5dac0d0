# Where a deep job's processor time goes

**The problem.** 36ee300c trained 152,000 rows a CPU-second on the Xeon, and the aim was 300,000. These changes make it 1.25 times as fast, so **the aim is missed.** Without AMX, see [folded columns](folded-columns.md).

Figures are ns a row, on three cores at a machine load of 30 to 120. Alternate runs differed by a third. **Running all variants at once on the same cores** brought that to 2%, since they then meet the same neighbours. Everything is slower that way, so only the ratios count.

## The roofline depends on the neighbour

The default network is 72 tile products a row. A loop of `nop`s before and after each sample told whether the core's other hyperthread was busy.

| ns, from the first-level cache | Alone | Beside a busy hyperthread |
| --- | --: | --: |
| A tile product | 7.0 | 17 |
| A tile load | 3.2 | 11.5 |
| A product with its one load | 7.0 | 28 to 32 |

So the products' limit is 500 ns a row or 2,000, and the host decides which. Ours take 950 at best, and about 2,200 on the busy machine. 300,000 rows a CPU-second leave 3,330 ns for everything.

| 20 million rows, three workers of eight threads, at a load of 100 | 3b752781 | Now |
| --- | --: | --: |
| Tile products | 3,600 | 2,350 |
| Gather and scatter | 730 | 690 |
| Applying embeddings, without the search | 320 | 230 |
| All | 8,750 | 6,970 |
| Held-out loss (the reference's: 0.11813) | 0.11799 | 0.11803 |

No other function takes 5%. Linux takes 7%, parsing 2%, and nothing spins.

## What gained

| Change, each by itself | Measured | Before | After |
| --- | --- | --: | --: |
| Pack activations once for both products, start sums at the biases, sum gradients over 256 rows or more, and leave the last layer unpacked | Learning, at best | 2,000 | 1,860 |
| Prefetch the next weights and the next block of sums between the products | Learning | 4,550 | 4,040 |
| Refill each tile as soon as it has been used | Learning | 3,650 | 3,520 |
| Pass slopes back in 8 bits | Learning | 3,520 | 3,240 |
| Prefetch Adam's state | `Adam::Fold` | 86 | 37 |
| Constant sizes for the usual embedding, and one instruction to widen it | `RowwiseAdagrad::Apply` | 168 | 124 |
| Count ids without a row 4,096 at a time, while their list is in cache | `UpdateRows` | 120 | 87 |
| Guess row 0 for a key that its bucket lacks, not a stranger's row | `WrongGuesses` | 59 | 36 |
| Prefetch the counts between the counting, not all at once | `Locate` and `CountBatch` | 368 | 356 |
| Number columns with few values as they are parsed, and the others with `KeyNumbering` | Numbering and all copies | 585 | 504 |
| Cross layers work in place, with one pass on the way back | Learning with two of them | 9,140 | 8,850 |

**8 bits** serve only the product of slopes with weights, with a scale for each row and each input. An embedding's gradient is pushed in 8 bits anyway. On 4 million rows the loss was 0.11255 to 0.11280 with them, and 0.11258 to 0.11285 without.
The forward pass would gain about as much again, and was left alone. The biases would learn to offset the weights' rounding, which scoring in float32 lacks, and we estimate that this would move the level by 1%.

## What failed

| Attempt | Result |
| --- | --- |
| Aligned sums for the ids that repeat, apart from their linear weights ("Try aligned sums for the ids that repeat") | The scatter went from 200 to 130 on ids in cache, but from 280 to 330 on real ids. Two forms without a branch gave 320 and 410. |
| Fetching rare embeddings during the products ("Try fetching embeddings during the products") | The gather and scatter gained 150, and the products lost 280. |
| Gathering by column, or prefetching further ahead | No change. |
| 32 rows at a time, not 96 | 5% faster for the default network on an idle core, no faster on a busy one, and 25 to 30% slower for larger networks. |

**Wrong guesses.** That loads wait for earlier stores' addresses on this machine, and that `vpmullq` has a false dependency that slows the hashing: small tests showed neither. That the cross layers' gates ran without vectors: they wait for memory.
And that prefetching in the products gains nothing, which is what the least of many runs showed. Those were the runs without a neighbour.

## Other jobs

One run each at 7c250fe8 or just before, on 4 million rows. The load moved the plain job between 6,800 and 7,700.

| Job | All | What it adds |
| --- | --: | --- |
| Parquet | 8,600 | Snappy, 270 |
| Parquet with two lists of 8 items | 11,200 | Reading and numbering lists, and 700 in the gather and scatter, which have since begun to prefetch items |
| A warm start | 6,900 | Importing, 160 |
| Two cross layers | 11,100 | Twice the products, and **1,100 for the gates,** whose six arrays left the cache. Working in place has since narrowed this, the widest gap, by about 300. |
| `--width 8`; `--width 32` | 5,400; 11,000 | Products, in proportion |
| `--layers 400,400,400`; `--layers 1024,512` | 12,600; 21,900 | Products, and Shampoo and Adam, 1,100 and 2,100 |
| 100,000 rows, with three servers | 25,000 | Starting, planning and Shampoo's roots. No function but the products takes over 6%. |

At 87743bde, run at once, text took 33.1 CPU-seconds, CSV 36.3, Parquet 37.5, and Parquet with the lists 54.8. So the items' prefetch showed no gain in a whole job.

**The other models are still slower than at b86985e:** `lr` by 2 to 5%, `fm` by 0 to 1%, `count` by 4 to 5% and `mf` by 5 to 6%, in three runs each on 4 million rows. That is at most 0.3 CPU-seconds a job.
The new build fully optimized only a step's path, so part of that may be the build's. The only cause that stood out is the index's doubling in pieces, which costs `count` 1.4%.

Later, release builds of b86985e and 965e26b4 ran `mf` at once, for three epochs of 20 million ratings. With one worker they took 12.6 and 12.9 CPU-seconds. With twelve they took 30.3 and 31.3, and then 31.1 and 32.0.
**So `mf` is 2 to 3% slower.** The parser's search for leading zeros takes 1.2%.

A step costs each thread about 0.2 ms beyond its rows: learning takes 14% longer at 512 rows a thread than at 6,144, and 2% longer at 1,536.

## Large steps and many shards

On a cluster, a step has 131,072 rows or more, and one thread routes, decodes and pushes a span's ids. The variants ran at once on three cores, at a load of 35 to 90, on 4 million rows,
with `--workers 2 --threads 3 --step-rows 131072 --span-steps 4`. Each change is measured by its own function's samples in `perf`, in ns a row. Unchanged functions mostly differed by under 10%.

| Change | Measured | Shards | Before | After | Kept |
| --- | --- | --: | --: | --: | --- |
| Look for overflow only once a push is refused | Both scans | 12 | 73 | 36 | Yes |
| Prefetch where each shard's keys go | `RouteKeys` | 36 | 86, 79 | 37, 34 | Yes |
| Prefetch each shard's reply, and the rows that it fills | `WidenRows` | 36 | 49, 52 | 36, 37 | Yes |
| List a page's counts without a branch, and find their lines as vectors | `IdCounts::Split` | 36 | 110, 102 | 68, 60 | Yes |
| Prefetch each column's ids | Gather and scatter | 3 | 631, 711 | 589, 689 | Yes: two pairs with default steps agreed |
| Huge pages for a span's arrays | Gather and scatter | 12 | 657 | 664 | No |
| Huge pages for all heaps | Everything | 12 | 7,290 | 7,210 | No: [cold ones cost](overhead.md#huge-pages-for-the-heap) |
| Scan a push as eight streams | `AllFinite` | 36 | 36, 33 | 30, 30 | No: too little |
| Prefetch the numbering's slots | `GroupedIds::Seal` | 36 | 241 | 244 | No |
| Prefetch its keys and ids | `GroupedIds::Seal` | 3 | 267, 300 | 239, 283 | No: 0.3% of a job |
| Spread the counts' prefetches over both loops | `CountBatch` | 3 | 295, 323 | 290, 332 | No |

The kept changes save about 175 ns, or 2.5% of such a job. Of that, 50 were on the thread that the others wait for. Routing had taken twice as long with 36 shards as with 12, probably because the processor follows only some dozens of streams.

**Wrong guesses.** That the gather waits for page tables: it stalls on its prefetches, but huge pages changed nothing. And that prefetching slots had halved `Seal`: the compiler had only stopped inlining half of it.

## Not tried

- Most of a span's ids have no row and get no gradient, yet their zeros are written, read, replaced and checked. The gather reads those zeros, so they cannot just be left out.
- A third of counting is waiting for its own prefetches, probably for the page tables. Sorting a span's ids would help only tables that have fewer pages than it has ids.
