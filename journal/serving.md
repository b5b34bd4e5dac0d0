# Serving

`predict` went through the training batch, which finds a step's distinct keys, and took about 60% more CPU than 0.1.0. That
batch also drags in the cluster's libraries, and costs too much for one row. Current figures are in docs/reference/serving.md.

## One scorer, apart from training

The scorer looks every weight up directly. The formulas of `mf` and `fm` are headers that training shares; `lr`'s sum is written in
both, and tests compare `eval` with the report. Predictions for 0.1.0's models were byte-identical on 2M rows.

User CPU seconds of `predict` on 2M rows, on a loaded machine, as medians of three:

| | 16 MB array | 268M weights, 3% filled |
| --- | --- | --- |
| 0.1.0 | 0.75 | 4.3 |
| Prefetch 64 rows, collect pointers, add; thin tables in the servers' hash index (one run) | | 2.8 |
| The same, with `ThinArray` (3b12ce1) | 0.73 | 1.2 |
| Prefetch, then add column by column (kept) | 0.62 | 1.1 |
| No prefetch | 0.79 | 1.9 |

Prefetching a fixed 32 or 96 keys ahead of the sum was within the noise of the kept form, and was not committed.

`ThinArray` relies on keys being hashes: a cache line takes a range of them, so a lookup is one miss where the index has two.

**Wrong guess:** that this would beat 0.1.0 everywhere. With a plain array and 16 threads on an idle machine it does not. CPU seconds,
0.1.0 against fbd0049, as median (range):

| | `eval` | `predict` |
| --- | --- | --- |
| 64 MB, 1M rows | 0.91 (0.82-0.93) against 0.89 (0.87-0.91) | 0.84 (0.79-0.92) against 0.82 (0.80-0.91) |
| 4 GB, 10M rows | 10.9 (9.6-11.4) against 12.1 (11.8-12.5) | 10.9 (10.4-12.1) against 11.4 (11.2-12.9) |

Wall time was 0.03 s longer at the small size, and 0.1 s at the large. With 6M rows on the small model, `predict` takes 1.7 user
seconds against 2.1, so at that size a fixed cost hides the gain; the schema's survey is the suspect. The large case was not profiled.
Left to try: a lighter survey for scored files, `ThinArray` for fuller tables (fewer pages to zero), and vectorized metrics.

## The library

- Debian's static protobuf cannot go into a shared library, so it is linked dynamically. Protobuf aborts if two libraries register
  one message, so the library compiles its messages under another namespace.
- HTTP and S3 are left out, since they bring curl, OpenSSL and libsodium into the caller's process.
- A shared pointer for each scorer would free gigabytes on a request's thread, and an idle scorer would keep an old version alive.
  Instead the refreshing thread builds each scorer's replacement, swaps a pointer, and waits out the call that is under way.
- Over half of a row's time goes to encoding its values one by one. Batches could use the vector kernels of the parsers.

## Text in reports

`eval --by` and `explain` add columns of type `TEXT` to the schema that they read by. So every reader, Parquet's too, delivers the
text without a second parser. A pipe is copied to a file for the same reason: it then reads exactly as the file would.

## Speed in 0.2.0

From [bench/serving/interfaces.py](../bench/serving/interfaces.py) on an idle 32-core AMD EPYC, for release 0.2.0: medians of three runs of `lr` on generated Criteo rows.

| | 64 MB of weights, 1M rows | 4 GB, 10M rows |
| --- | --- | --- |
| C, µs a row, one a call: mean, 99th percentile | 1.6, 2.3 | 1.9, 2.5 |
| C, 64 rows a call | 1.2, 2.0 | 1.4, 2.3 |
| Python, µs a row in a large frame, Arrow table, dict | 2.2, 2.5, 3.7 | 2.4, 2.5, 3.8 |
| Python, one row of each | 1,700, 490, 32 | 1,400, 450, 30 |
| `predict`, wall and CPU seconds with loading | 0.14, 0.82 | 1.2, 11.4 |

## The finer rules

The manual states the rules that a user needs. These complete them.

- Once Python has taken up a version with a new column, it keeps one older version for the frames, dicts and files that lack it:
- `model.version` names the one that the latest call got. If that is the older, `model.check()` fails. After a frame or dict has got the older, so do files.
- Later versions go on arriving for the calls that give the column. **Three are then in memory during a load.**
- The older one is freed at the next load if no call has needed it since the last, and when it is rolled back. A call that suits no version in memory raises.
- `fork` waits for a refresh to end, or to stand still for 5 s.
