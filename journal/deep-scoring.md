# Scoring a deep model

The aim: from raw values, in calls of 100 rows, as many rows a CPU-second as ONNX Runtime does on the network alone. The default network takes 12,050 multiplications of 16 floats a row.
ONNX Runtime 1.26 does those in 2.5 µs at best, near the core's peak. Our library did the same ones, and encoded and looked up 39 values besides. So only less arithmetic could close the gap.

bfloat16 with AMX would do that on a few processors, but a score would then depend on the machine. It was not built. A row's bits must also not depend on its batch.

## What was tried

Sapphire Rapids, `generate ads`, a model of 4 million rows. The machine's load was 30 to 60, which moves a time by a third, so gains are shares of a profile.

| Change | Result |
| --- | --- |
| The first layer as a sum of one product for each column, which equal values share. Each starts at zero, and they are added in a fixed order | 39 look-ups a row became 18.7, and 39 products 15.8, since an unseen value needs none |
| Encoding by column, with a short cut for plain values and a table for small numbers | `lr`, which is mostly that, went from 2.2 to 0.65 µs a row |
| Later layers list their positive inputs, 36% of them | From about 17% of the time to 14% |
| The same with Highway's `Compress` on AVX2 | It took a third of all the time. With a table of our own, 1.36 times ONNX Runtime's time became 0.96 |
| A tile of 3 rows × 4 vectors on AVX2 | It needs 17 registers, and spilled a sum. 6 × 2 fits |
| Embeddings side by side, in place of a pointer for each | 1.6 instructions for each multiplication in place of 2.4, but no gain that showed |
| Groups of 90 to 400 products | No difference |
| Prefetching the next column's weights | None |
| Look-ups that bypass the second-level cache | They took 1.6 times as long |
| The network and the encoders made once for each model, and working memory kept in a pool | Python had paid for all three in each call. Not timed alone |
| Python: no cast of an Arrow array to its own type, no `str` of an integer, and the columns found once | Arrow went from 14.1 to 8.7 µs a row in calls of 100, and lists from 8.6 to 6.3 |
| `predict` builds no filter for a mapped table | 1,000 rows went from 0.12 to 0.08 CPU-seconds |

A cache of products across calls was weighed on paper. It would spare half of them, but at 1 KB each it does not fit the second-level cache, and fetching one from the third takes about as long as computing it.

## Where it stands

`bench/serving/versus_onnx.py`: the C library's CPU time over ONNX Runtime's, as the median of turns of 50 calls each.

| | AVX-512 | AVX2 |
| --- | --- | --- |
| Before, at 3b752781 | 2.36 | 1.90 |
| Now, with rows that are drawn independently | **1.24** | **0.96** |
| Now, if a call's rows share half of their columns, as a request's candidates do | 0.89 | 0.71 |

So the aim is missed on AVX-512 for unrelated rows. The first layer takes 40% of that time, look-ups and their cache misses 20%, the later layers 14%, and encoding 12%.
A model with cross layers shares only its look-ups.

Every interface at 4c9c91a2, in CPU-µs a row with AVX-512 / AVX2: medians of three rounds, at a load of 100 to 150. The two ratios above were 1.21 and 0.98 in that run.

| Rows in a call | 1 | 100 | 10,000 |
| --- | --- | --- | --- |
| ONNX Runtime, from Python | 26 / 36 | 4.5 / 7.7 | 4.8 / 8.3 |
| C++, through the C library | 19 / 25 | 5.1 / 7.0 | 5.2 / 7.1 |
| Python, lists | 74 / 79 | 7.5 / 9.4 | 6.2 / 8.2 |
| Python, Arrow | 528 / 503 | 11.7 / 13.8 | 5.8 / 7.8 |

`predict` of 250,000 rows took 5.9 / 7.7 from TSV, 6.2 / 7.9 from CSV and 7.4 / 9.4 from Parquet. For 1,000 rows, all took about 0.11 CPU-seconds.
The widest gap left is a small Arrow table, which pays for several calls into pyarrow for each column.
