# A row's processor time with AVX2

**The problem.** The goal is three times the rows that TensorFlow's parameter servers train in a CPU-second. With AVX2 alone we had [2.4 times](cost-of-the-speed.md#tensorflows-parameter-servers): a row took 8.5 to 9.4 µs, and may take 7.4.

## Sums that wrap

The network's products were a third of the job. [In bytes](whole-numbers.md), 64 products took five instructions, of which three multiply. The third only widens sums of 16 bits to 32.

A sum may wrap around on its way if its result fits. And no product of two vectors exceeds that of their lengths. So each place is now scaled until neither half of its depth is longer than 167, which rounding can raise to 181, the root of 32,767.
The sums stay in 16 bits to the end, and 64 products take four instructions, of which two multiply. That also frees the registers for a tile of six rows, where it had four.

The price is precision. At a depth of 256, normal values have a deviation of 15 steps, where they had about 21. Beyond a depth of 384 the limit would cost more, so such factors keep the wider sums.
A place whose values are all below 1e-19 may count as zeros, since its squares vanish. So does one with a finite value above 1e19.

| ns a row, on a busy Zen 5 held to AVX2, one run each | Before | After | The multipliers' limit |
| --- | --: | --: | --: |
| Products | 2,330 | 1,690 | 1,750, then 1,170 |
| Packing | 220 | 260 | |
| Folded products, which did not change | 460 | 410 | |

So it gains 400 to 600 ns. The loss on 10 million rows of `generate ads` was 0.11965, where earlier runs had 0.11962 to 0.11967.

## A server's update was not in vectors

The profile of a real Zen 3 showed what holding Highway to AVX2 had hidden. `RowwiseAdagrad::Apply` took 360 ns a row there, and 70 with AVX-512. It computes on runs of 16 values, and with AVX2 GCC converts those one by one.
It now takes a run as two halves, in the same order of operations. The rows have the same bits.

| ns an update, in cache, on Zen 5, at -O3 and at -O2 | Before | After |
| --- | --: | --: |
| Compiled for AVX2 | 54, 57 | 10.5, 12.2 |
| For AVX-512 | 9.9, 9.3 | 10.9, 9.5 |

## Where the time goes on Zen 3

20 million rows of `generate ads --seed 907` as text, with the defaults of 32 cores, by `perf`. It has the sums that wrap, but not the server's cure. One run.

| Part | ns a row | Its limit, and what stands in the way |
| --- | --: | --- |
| The network's products | 2,780 | 15,400 instructions, or 1,280 ns on a whole core at 3 GHz. These cores seem to be hyperthreads, which would make it 2,560. |
| Packing | 500 | About 2,200 instructions, at the same pace as the products. |
| Folded columns: products, and adding up | 590; 680 | 2,500 instructions in the products, and as many again around them. 860 vectors are added, half of them to memory. |
| Gather and scatter | 390 | The latency of memory. |
| Adding and clearing the threads' sums | 270 | With 6 threads a worker, not 12, it is 130. |
| Parsing; numbering | 170; 340 | |
| Servers: updates; counting ids; finding rows | 500; 400; 200 | The first is cured above. The others wait for memory. |
| The kernel | 450 to 1,400 | The first job on a fresh virtual machine pays 880 for its pages. Waking and switching threads take 150. |

No spinning shows, and the arithmetic is near what these cores can issue. A further gain needs fewer products.

## Whole jobs

`generate ads` on 32 Zen 3 cores, with default settings, from launch to exit. "Now" has both changes, and [rare ids do not fade](rare-ids-fade.md). Jobs on 2 and 8 cores were pinned, and ran beside other jobs.

| Cores, rows | Seconds: a77cfe63 | Now | CPU-seconds: a77cfe63 | Now | Loss: a77cfe63 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 32, 20 million | 29.5 | 14.4 14.1 14.5 | 274 | **150 151 160** | .11909 | .11903 .11905 .11903 |
| 8, 40 million | 98.8 | 49.3 | 542 | 331 | .12620 | .12620 |
| 2, 40 million | 272 | 161 | 529 | 316 | .12618 | .12614 |
| 32, a million | 7.8 7.4 | 5.3 5.3 | 26 24 | 19 19 | .13049 .13059 | .13043 .13049 |
| 8, a million | 10.1 11.7 10.3 | 7.6 8.8 7.1 | 31 35 31 | 25 28 22 | .13034 .13057 .13021 | .13019 .13023 .13023 |
| 2, a million | 17.3 17.4 16.5 | 14.2 13.4 13.0 | 29 30 28 | 24 23 22 | .13042 .13046 .13039 | .13033 .13018 .13016 |

No size is slower. 40 million rows on 32 cores were [timed earlier](one-machine.md). 400 million were not run: the release alone would take eight minutes.

The first line is 125,000 to 133,000 rows a CPU-second, or **2.8 to 3.0 times** the 44,800 that TensorFlow did on such a machine on another day. The release did 73,000 here, and 68,000 to 75,000 on that day. So the goal of 135,000 is narrowly missed.

**With VNNI it is 2.6 times.** On four cores of a busy Zen 5, in turn, `deep` trained 10 million rows in zstd at 243,000, 254,000 and 242,000 rows a CPU-second. TensorFlow 2.19.1 did 95,600, 87,600 and 94,800 in bfloat16, and 81,400, 79,100 and 79,200 in float32, with steps of 32,768 rows.
It got parsed rows, and keeps no replica. Neither change above helps that processor.

## Calculated, and not built

| Idea | Gain with AVX2 | Against it |
| --- | --: | --- |
| The second layer's slopes are a row's slope times a mask of bits. So its two backward products could be sums of table rows, as folded columns are. | About 450 ns | A third way to multiply, for one output only, that gains nothing with VNNI. |
| Skip the inputs of ids without a row, which are zeros | Under 10% of the products | Rows would have to be regrouped for each column. |
| Make the piles from the bytes that the rows were rounded to | About 130 ns | A column would lose its own scale. |
| Forward folded products in bytes | About 90 ns | Another rounding of the embeddings. |

## The other models

`lr`, `fm`, `mf` and `count` [seemed 2 to 3% slower](cost-of-the-speed.md) than in a77cfe63. We ran both builds at the same time on the same four cores of a busy Zen 5, so that they met the same noise, and compared their profiles. Cells are the change of CPU time in each pair, in percent.

| Job | At f260537d | With the cure below |
| --- | --- | --- |
| `lr`, 8 × 4 million rows | +3.2 +6.8 +2.2 -4.7 | +9.9 +5.3 +6.0 +5.1 +4.2 -4.0, and at 63a9c6b6 +6.5 +2.3 +5.4 +5.4 |
| `fm`, 2 × 4 million | +3.0 +4.2 -2.4 +5.9 | +1.2 +10.4 +3.8 -4.7 +3.5 +1.7 |
| `mf`, 6 × 10 million | +4.5 +8.0 +3.6 +3.6 | At 63a9c6b6, which has other changes to `mf`: -11.1 +0.5 -5.1 -6.1 |
| `count`, 4 million | +2.4 -0.3 -0.7 +5.9 | |

**It is real, and for `lr` and `fm` it is not cured.** The largest single cause was the search of every category for seven words such as "None", which took 1.7% of `lr`. Each word now has a slot in one vector, so a value is compared with one word. That search fell from 7.7 ns a row to 3.5, which is less than whole jobs can show here.

Of the 4.9% in the last four pairs of `lr`, the search is 0.7, counting clicks for the level table 0.4, and switching between threads 0.9. Servers have had threads of their own since that release, which may be the cause of the last.
The rest is spread over functions that have not changed. A busy machine may make it larger: the quiet one had shown 0 and 4%.
