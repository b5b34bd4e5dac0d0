# Training in whole numbers

**The problem.** A worker is 70% of a night's processor time. On Zen 5 the network's products were 26% of a job and near the peak of bfloat16, and [folded columns](folded-columns.md) another 19%. With AVX2 both cost about three times as much.
Only cheaper arithmetic could help. Bytes have twice the peak of bfloat16 with VNNI, and 2.7 times that of float32 with AVX2.

Figures are ns a row from `perf`, on a Zen 5 virtual machine at a load of 40 to 130. Jobs had 10 million rows of `generate ads` in zstd, steps of 32,768 rows and spans of 16.
Smaller changes were timed on one span of 500,000 such rows, with all variants at once on one core. Unchanged functions moved by up to a tenth.

## The limit, and what is left

The core issued one multiplying instruction of any kind in 0.152 ns, on 256 bits as on 512. With 12 columns unfolded a row has 246,000 products, and 1.6 folded ids with 12,300 each.

| | Before | Now | Limit | What stands in the way |
| --- | --: | --: | --: | --- |
| Products | 1,530 | 780 | 584 | Scaling each tile, and 1.4 MB of grids in a cache of 1 MB that a neighbour shares |
| Packing, and ReLU | 150 | 150 | 50 | Each factor is read twice for its rows' scales, and twice for its columns' |
| Folded: products by id | 370 | 250 | 93 | A depth of 8 to 32 words, and weights that come from the third-level cache |
| Folded: adding up | 620 | 370 | 100 | Adding 216 vectors to memory takes 190 ns, and neither the order nor the band's size moved that |
| Gather and scatter | 370 | 210 | | The latency of memory |
| Numbering | 210 | 210 | | Six passes over each large column |
| zstd; parsing and hashing | 340; 80 | 340; 80 | | [Nothing cheap](input-speed.md#how-fast-zstd-can-be) |
| With AVX2: products | | 2,220 | 1,750 | |

The whole job went from 5,830 to 4,900, of which 460 were the kernel's fresh pages, which vary from 60 to 670 between runs here. Its workers now take 2,900 without those.
With AVX2, a job took 6,670 where VNNI took 4,700 to 5,100, before the last two changes below.

## What each change gains

| Change | Measured | Before | After |
| --- | --- | --: | --: |
| Bytes for bfloat16 | Products and packing | 1,640 | 1,070 |
| Bytes for float32, with AVX2 | Learning, in `deep_bench` | 9,340 | 5,330 |
| Folded sums in 16 bits, and groups of 1,536 rows for 768 | Folded columns | 1,080 | 680 |
| Prefetch about 64 embeddings ahead, not one row | Gather and scatter | 374 | 243 |
| Passes of 192 rows, not 96 | The product for the weights' gradients | 368 | 307 |
| Folded products in 16 bits, which makes 3.5 rows an id worth folding, not 6 | Learning; with AVX2 | 2,033; 3,950 | 2,006; 3,846 |
| ReLU in the tile's last step, and folded sums written where the product starts | Learning | 2,006 | 1,975 |

The last two are within the noise here. The first of them spares 12% of the multiplying instructions, so Zen 4, which has half the multipliers, should gain more. That was not measured.

## Keeping the loss

- **Each place has its own scale:** a row of activations, a unit's weights, and a column of 192 piled rows. So a column with small values, or a row without a click, loses nothing to a large neighbour.
- **Summed slopes are dithered.** The weights' gradient adds over rows, so its scale cannot follow the row. A clicked row sets it, and a row with a chance under 0.4% would round to nothing, always towards more clicks.
  The other factor is not dithered, since two dithers of one table would correlate.
- **Forward weights are dithered anew in each step.** Otherwise the biases would learn their rounding, which scoring in float32 lacks. That had been [the reason](deep-speed.md#what-gained) to keep bytes out of the forward pass.
- **Sums of 16 bits cannot overflow.** Forward, their scale comes from the lengths of the embeddings and the weights. Backward it comes from the sum of the slopes' magnitudes, which wait as bfloat16 until that is known.
- With AVX2 a byte has 7 bits, so that four products add up in 16. That takes 5 instructions for 64 products.

Held-out loss on 10 million rows of `generate users`, with default settings on four cores. Each is a mean of 8 to 12 runs, whose standard error is 0.02 to 0.05%.

| | bfloat16 | Bytes and sums of 16 bits | All changes | All, with AVX2 |
| --- | --: | --: | --: | --: |
| Plain | 0.155225 | 0.155143 | 0.155102 | 0.155216, before the last two |
| A tenth of the rows without a click, weighted | 0.148206 | 0.148183 | 0.148119 | 0.148219 |
| 1% clicks | 0.052349 | 0.052339 | 0.052356 | 0.052325 |

On `generate ads` single runs gave 0.11967 before, 0.11962 to 0.11965 after, and 0.11964 with AVX2. On a million rows, means of seven and eight runs were 0.13007 and 0.13005. Predicted clicks moved by under 0.3%.

Scales depend on which rows are computed together. So gradients now depend on the number of threads by more than float32's rounding, though still not on their timing.

## What failed

| Attempt | Result |
| --- | --- |
| Skipping inactive units | Half of the first layer's units are active in a row, not a third, and in 192 rows none was never active. No sparse product pays at that density. |
| Passes of 48 rows, to fit the cache | The gradients' product went from 368 to 433. |
| Bands of 224 or 800 strips, for 384 | Adding to strips stayed at 195 to 202. With 224, adding to rows went from 67 to 104. |
| One row at a time through the strips, to part stores from loads of one id | 187 and 185. |
| Folding at 2 rows an id | Learning went from 2,281 to 2,402, and with AVX2 from 3,846 to 3,913. |
| Prefetching 112 embeddings ahead, or 28 | 321 and 374, against 296 with 48. |

**Wrong guesses.** That products by id in 16 bits would halve: they wait for the cache, and joining their factors takes 50 ns. And that 317 / 512 is as good as the golden ratio for the dither.
It is nearly 13 / 21, so 96 numbers fell into 21 clusters, and a test found a quarter of the small slopes missing.

Not built: bytes for Skylake, which has AVX-512 without VNNI and would gain a fifth by calculation, and for Arm. Both keep float32. AMX keeps bfloat16, and was not at hand to be timed.

## Filling a span on several threads

One thread decompressed, parsed and numbered a worker's rows, which capped it at 1.4 million rows a second here. Three computing threads now take that many.
With three threads or more, a further thread decompresses each archive, through the `Prefetcher` that remote files use. And half as many threads as the crew has share the columns when a span is sealed.
Each column's ids start where a serial pass would have put them, so their order does not change.

| The filling thread, without page faults | Before | After |
| --- | --: | --: |
| zstd | 292 | 48 |
| Sealing | 134 | 40 |
| All | 689 | 372 |

Parsing and the numbering of small columns stay on it. They go in the order of the input, and would need a queue between two threads.
