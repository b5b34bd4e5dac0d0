# What the speed of `deep` costs elsewhere

**The problem.** Since release 0.5.0 (a77cfe63), `deep` [rounds its slow lane](bytes-of-a-row.md) and trains its [network in bytes](whole-numbers.md), and code that all models share has changed. The loss may rise by 0.1% at most, and no other model may be slower. **Neither is shown to hold.**
Later, [sparing rare ids the fade](rare-ids-fade.md) brought the loss within its limit.

All runs had 32 AMD cores that ran nothing else. Those for the timings were Zen 3, with AVX2 alone. The builds alternated, with the release first.

## The loss on rare ids

The rows and options are those of [`bench/rare_ids.py`](rare-ids.md). With 8 cores, four jobs ran side by side, each pinned to its own. Rare clicks ran at 1a12758a, and the others at 26ef39a8. "No signs" has `kSmallShare = 0`.

| Rows, cores | Build | Mean | Change, with its standard error | Every run, in millionths |
| --- | --- | --: | --: | --- |
| Rare clicks, 8 | 0.5.0 | 0.052413 | | 52386 52437 52408 52424 52488 52380 52384 52374 52351 52415 52315 52341 52401 52522 52498 52349 52529 52365 52389 52425 52344 52539 52440 52406 |
| | New | 0.052464 | **+0.10** ± 0.04% | 52552 52400 52373 52401 52422 52434 52358 52461 52400 52585 52480 52457 52432 52498 52493 52581 52607 52399 52422 52535 52450 52397 52527 |
| | No signs | 0.052417 | +0.01 ± 0.03% | 52445 52371 52369 52487 52421 52380 52360 52389 52365 52395 52394 52468 52484 52513 52378 52473 52392 52459 52389 52376 52437 52477 52376 |
| Rare clicks, 32 | 0.5.0 | 0.052378 | | 52353 52392 52386 52411 52326 52400 |
| | New | 0.052436 | **+0.11** ± 0.06% | 52514 52532 52404 52338 52427 52398 |
| | No signs | 0.052490 | **+0.21** ± 0.09% | 52368 52588 52376 52423 52580 52604 |
| Plain, 8 | 0.5.0 | 0.154443 | | 154603 154435 154607 154435 154375 154497 154453 154408 154138 154481 |
| | New | 0.154655 | **+0.14** ± 0.04% | 154561 154784 154658 154767 154562 154585 154753 154504 154593 154777 |
| Weights, 8 | 0.5.0 | 0.148346 | | 148492 148483 148861 148309 148517 147997 147966 148769 148082 147985 |
| | New | 0.148339 | 0.00 ± 0.11% | 147990 148022 147908 148846 148794 148231 148851 148044 148091 148613 |

So rare clicks are at the limit, and the plain rows are probably over it. Over both sizes, signs cost rare clicks 0.07 ± 0.03%.
We kept them, since dropping them costs 80 bytes a row and did not help on 32 cores. That was decided before the plain rows were measured. The next trial is those rows without signs, and with a share of a 128th.

## Time, 0.5.0 against 26ef39a8

The first eight lines are jobs of `bench/whole_jobs.py` on 16 cores, some with more `--epochs` or on its larger input. The module is `bench/pytorch.py` on 4 million rows of seed 908, and `deep` is `bench/deep.py --data-seed 907`, both on 32 cores. A change is that of the mean CPU time.

| Job | Seconds, old | New | CPU-seconds, old | New | Change | Loss, old | New |
| --- | --- | --- | --- | --- | --: | --- | --- |
| `lr`, 60M | 4.42 3.56 3.45 | 3.85 3.58 3.37 | 45.2 38.6 37.9 | 43.1 40.8 37.7 | 0% | .38134 .38132 .38134 | .38131 .38133 .38132 |
| `lr`, 6 × 60M | 13.9 13.8 13.3 | 14.3 13.6 14.3 | 189 189 181 | 197 189 198 | **+4%** | .38294 .38295 .38294 | .38293 .38294 .38292 |
| `fm`, 15M | 4.60 4.84 4.82 | 4.68 5.27 4.89 | 44.3 44.9 45.5 | 44.5 46.2 45.8 | +1% | .38952 .38950 .38950 | .38953 .38952 .38951 |
| `fm`, 3 × 15M | 10.9 10.0 11.5 | 11.4 10.3 12.2 | 118 103 118 | 123 109 123 | **+5%** | .39448 .39457 .39453 | .39420 .39357 .39434 |
| `count`, 15M | 1.85 2.08 2.05 | 2.01 2.08 2.14 | 13.1 14.5 14.0 | 14.5 14.7 14.3 | **+5%** | | |
| `count`, 60M | 5.27 4.63 5.54 | 4.88 4.89 5.47 | 45.8 40.3 47.3 | 44.5 42.6 47.9 | +1% | | |
| `mf`, 3 × 20M | 4.78 4.84 4.76 | 4.90 4.64 5.08 | 10.4 10.9 10.5 | 10.7 10.4 11.6 | +3% | .51547 .51547 .51547 | .51546 .51546 .51546 |
| `mf`, 10 × 20M | 6.90 6.82 7.64 | 6.78 6.92 7.46 | 31.9 31.6 34.2 | 32.1 33.2 34.3 | +2% | .51513 .51536 .51567 | **.54668** .51690 .51536 |
| A PyTorch module | 48.2 43.7 48.3 | 45.9 42.8 46.7 | 147 134 148 | 146 135 147 | 0% | .12061 .12011 .12019 | .12037 .12018 .12043 |
| `deep`, 20M | 29.9 28.2 32.1 | 16.5 15.5 16.9 | 284 266 295 | 186 170 188 | -36% | .11933 .11934 .11935 | .11931 .11931 .11937 |

Most ranges overlap, but the new build took more CPU time in 20 of the first 24 pairs. So those models are probably 2 to 3% slower, unless running second costs that. The cause was not looked for.

**Ten epochs of `mf` sometimes end badly.** Eight more runs of the new build, two at a time, gave RMSEs of 0.5150, **0.5520**, 0.5180, 0.5151, 0.5153, **0.5277**, **0.5206** and 0.5158, and a model was written each time. So four of eleven were 1 to 7% too high.
**The fault is not new.** In ten more runs of each in turn, a77cfe63 gave 0.5518 and 0.5281, and 4c39f64b gave 0.5391. All others were from 0.5150 to 0.5177. The rows are `generate ratings --rows 20000000 --test-rows 1000000 --files 16 --seed 8106`, and the job is `train --format ratings --epochs 10`. [The cause](bugs/mf-windows-drift-from-clocks.md) was found later.

## Three outputs

On 10 million rows of `generate ads` as CSV, with a conversion and a value added, one output took 107.0, 91.3 and 99.3 CPU-seconds. Between those, three outputs took 109.0 and 105.6, and a third run was cut off by the script's time limit.
The pairs differ by 2% and 16%, and the means by 8%. The limit is 15%, and these runs are too few to settle it.

## TensorFlow's parameter servers

Version 2.19.1, with three servers and five workers, and bfloat16 on the wire. It got the first rows of `deep`'s input, already parsed and without duplicates. It keeps no replica, and its start is not timed. It ran just after `deep`, not in turn. Its driver is not included here.

| Arithmetic, rows a step | Thousand rows a CPU-second |
| --- | --- |
| float32, 32,768 | 44.8, 45.1, 41.6 |
| bfloat16, 32,768 | 36.9, 38.8, 37.8 |
| bfloat16, 4,096 | 31.3, 31.3, 30.9 |
| `deep` | 107.5, 117.6, 106.2 |

That is 2.4 times TensorFlow's best, so with AVX2 alone **the goal of three times is missed.** Processors with VNNI or AMX were not measured.

## Time, 0.5.0 against c1d3691f

Default settings on 32 quiet AMD cores, in turn, with the release first. The rows are in zstd, and their seeds (9311 to 9313) are new. The release's first run came just after the rows were written.

| Job | Seconds, old | New | CPU-seconds, old | New | Loss, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| `lr`, 60M clicks | 7.8 6.5 6.1 | 4.5 4.5 4.4 | 98 88 81 | 71 69 71 | .38378 .38379 .38380 | .38383 .38383 .38379 |
| `fm`, 15M clicks | 6.5 6.4 6.5 | 6.2 6.2 6.6 | 65 65 65 | 62 60 65 | .38622 .38623 .38620 | .38624 .38624 .38621 |
| `deep`, 40M ads | 53.9 50.9 50.1 | 21.7 19.8 21.3 | 615 606 608 | 393 368 394 | .12031 .12030 .12028 | .12029 .12029 .12029 |

So neither `lr` nor `fm` is slower here. `deep` trained only 102,000 to 109,000 rows a CPU-second, where [20 million rows of plain text](sums-in-halves.md#whole-jobs) gave 132,000. That is about what 0b2b7329 took on like rows, on another day, so the gain from AVX2's shorter sums does not show in this job. We did not look for the reason.

## Time, 0.5.0 against 1517bfd9

The two builds took turns on a quiet machine of 32 AMD cores, the release first, with no warm-up. The jobs are those of `bench/whole_jobs.py`, and `bench/deep.py --data-seed 907`.

| Job | 0.5.0: seconds | CPU-seconds | 1517bfd9: seconds | CPU-seconds | Loss: 0.5.0; 1517bfd9 |
| --- | --- | --- | --- | --- | --- |
| `text` | 3.35, 3.56, 3.37 | 36.6, 38.4, 35.7 | 3.55, 3.61, 3.36 | 38.6, 39.3, 37.0 | 0.38133; 0.38133 |
| `fm` | 4.53, 4.52, 4.43 | 42.6, 42.4, 40.2 | 4.60, 4.48, 4.52 | 41.1, 41.8, 41.2 | 0.38954; 0.38954 |
| `count` | 1.95, 1.86, 1.85 | 13.4, 13.4, 13.0 | 2.02, 1.88, 1.88 | 14.1, 13.3, 13.4 | |
| `mf` | 4.43, 4.58, 4.44 | 10.0, 10.3, 9.6 | 4.79, 4.64, 4.48 | 10.8, 10.6, 10.0 | 0.51554; 0.51544 |
| `deep` | 27.9, 28.7, 27.5 | 266, 272, 258 | 14.9, 14.3, 14.2 | 161, 155, 154 | 0.11932; 0.11928 |

`lr` and `mf` took more processor time in each of the three pairs, by 3 to 9%. The aim was that they get no slower, so that is a small miss, whose cause we did not look for.

## Further figures

On small jobs `deep`'s gain over release 0.5.0 is smaller. With a million rows on 2, 8 or 32 cores, the release took 1.2 to 1.4 times as long, and with 40 million rows on 2 or 8 cores, 1.7 to 2 times.

Where much of the signal lies in rare ids (`bench/rare_ids.py`), the loss is [0.05 to 0.13% below](rare-ids-fade.md#on-a-seed-that-nothing-was-tuned-to) that of release 0.5.0, in three to five runs of each case.
