# Export and import

A model could leave only as `dump`'s text, which is sorted in memory, or through a reader of our part files. Nothing could bring in vectors that were trained elsewhere.
Neither is on a night's critical path, so both were kept simple. Of the designs below, only the codecs were built and compared.

## Parquet

Arrow lives in a program of its own, which opens no file and may be killed and asked again.

| Design | Why not |
| --- | --- |
| A writer of our own | Footers and levels are a library's work. |
| One Arrow writer for each file | One thread would encode a whole table, and the program would hold state. |
| A folder for each matrix, with a file for each part | An export that dies leaves a table that reads well and lacks rows. |
| **Row groups that are encoded apart, and a footer from their sizes** | |

Each part's thread reads through the same call as `dump`, so deltas are merged, and appends groups of about 4 MB to its matrix's file. Rows are therefore in no order.
A part's checksum is known only at its end, so no file appears before all parts are read. Beyond 128 matrices it takes further passes, and a failure can then leave files of two versions, but without `model.json`.

Three million rows of 16 random values, one run each:

| Codec | bfloat16: CPU-seconds | MB | float32: CPU-seconds | MB |
| --- | --: | --: | --: | --: |
| None | 1.3 | 228 | 1.7 | 228 |
| Snappy | 2.3 | 159 | 1.7 | 217 |
| **zstd** | 2.4 | 116 | 1.8 | 202 |

Parquet has no bfloat16, and zstd takes back the zeros that widening adds.
A model stores hashes and no raw values, so the files cannot name them. The manual gives a value's key.

## ONNX

The graph takes rows and not raw values: an ONNX file holds at most 2 GB, and its operators have no such hash. It also takes keys, since a weekday's level depends on the value and not on its row.
Adding those levels to the linear weights would have saved that input, but the tables would no longer be the model's.

Debian's `onnx.proto` is compiled in, so no machine needs ONNX's library.
ONNX Runtime 1.26's `Sigmoid` errs by 1.1e-7, which is up to 1.3% of a chance near 1e-5, so the graph uses `Exp`. On 3,000 rows of `generate ads` under the default model, it then differs from `predict` by at most 1.1e-6 of a score.

## `from`

If servers read the user's file, each replica would read all of it, a wrong row would fail a job that has begun, and a file that changed could give two replicas different rows.
So the submitter reads it once, and leaves a checksummed file for each shard. Equal keys meet in one shard, where sorting finds them. The price is that the vectors pass through one machine, once in a series.

- Whether a column of integers holds keys or raw ids cannot be seen. So its name decides, and any other name is refused.
- A matrix that the parent has goes on from the parent. Otherwise a nightly job file would undo all training every night.
- Under L1 a table stores values before they are shrunk, and no such float need give the user's exactly. That is refused.
- It is only for `run` with `[[matrix]]` tables. Those of `lr` and `fm` hold hashed scalars, and `deep`, `mf` and PyTorch modules have none.

## Speed

`bench/export_and_import.py` at 6eeb277c, with 16 values in bfloat16, three servers and three replicas. One run each, on three cores of a 32-core machine at a load of 45.

| Rows | `from`: planning, with the dealing | Loading | `export` | Its CPU-seconds | Its largest process | Parquet |
| --: | --: | --: | --: | --: | --: | --: |
| 10,000 | 0.14 s | 0.04 s | 0.07 s | 0.06 | 67 MiB | 0.4 MB |
| 3 million | 0.64 s | 0.29 s | 0.84 s | 2.0 | 135 MiB | 116 MB |
| 30 million | 6.5 s | 3.6 s | 8.7 s | 23 | 139 MiB | 1,155 MB |

Export's memory follows its threads, of which there is one for each part, up to 16. The default network took 0.08 s to write as ONNX.

## The finer rules

The manual states the rules that a user needs. These complete them.

A folder that `from` names may hold one file for each column.
