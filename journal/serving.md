# Serving

`predict` went through the training batch, which finds a step's distinct keys, and took about 60% more CPU than 0.1.0. That
batch also drags in the cluster's libraries, and costs too much for one row. [Later figures](#speed-of-ranking-and-of-files) are below.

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

## Speed of ranking and of files

These figures are of commit bfdb03d1, on three cores of an AMD EPYC that other work kept busy. They are one run each, and vary by about a third.

**Ranking.** [`bench/serving/ranking.py`](../bench/serving/ranking.py) sends a user of 20 categories and a history of 50 items, and candidates of 4 columns, to a 256-128-1 network. The table has the median milliseconds of one client's calls. HTTP includes that client, which is Python's.

| Candidates | The user is sent | JSON | `deep` in C | `deep` in Python | `deep` over HTTP | A module in Python | A module over HTTP |
| --: | --- | --: | --: | --: | --: | --: | --: |
| 200 | in each row | 72 KB | 0.82 | 0.93 | 1.2 | 1.7 | 3.0 |
| 200 | once | 7 KB | 0.34 | 0.43 | 0.70 | 1.2 | 2.3 |
| 2,000 | in each row | 704 KB | 8.9 | 9.3 | 11 | 18 | 22 |
| 2,000 | once | 50 KB | 2.9 | 4.1 | 5.3 | 12 | 15 |

A module's `forward` still computes every row in full. `embeddings` takes 20 ms for 100,000 ids, and 0.2 s for a million.

**Files.** The input is a million rows of `nightjar generate ads` in one file, and that file ten times over. The table has the seconds of each command, and in brackets those of its processors.

| Command | 1 million rows | 10 million |
| --- | --: | --: |
| `eval` of `lr` | 0.3 (0.4) | 1.7 (4.0) |
| `eval` of two, `--by I1,C6 --group C3` | 1.5 (2.3) | 11 (24) |
| `predict` of `lr` | 0.4 (0.5) | 2.0 (4.7) |
| The same, `--with C3` | 0.5 (0.7) | 3.0 (7.7) |
| `eval` of `deep`, with the file in gzip | 1.9 (3.3) | 17 (35) |

## The finer rules

The manual states the rules that a user needs. These complete them.

- Once Python has taken up a version with a new column, it keeps one older version for the frames, dicts and files that lack it:
- `model.version` names the one that the latest call got. If that is the older, `model.check()` fails. After a frame or dict has got the older, so do files.
- Later versions go on arriving for the calls that give the column. **Three are then in memory during a load.**
- The older one is freed at the next load if no call has needed it since the last, and when it is rolled back. A call that suits no version in memory raises.
- `fork` waits for a refresh to end, or to stand still for 5 s.
- If another thread is opening a model or scoring files at the moment of a fork, the child keeps its version, and can score only values in memory. Its other calls raise an error.
- A program may close the library's descriptors while no model is being read. A mapped model is then copied into memory.

Scorers refuse a value that would score as unseen only because the logs spelt it otherwise:

- A string that the model has not learnt, although it has learnt the same number, UUID, date, boolean or word in another spelling or encoding. An example is `010` where the logs had `10`.
- An unknown date in a layout that the logs never had, such as `03/14/2019` among dates like `2019-03-14`.
- A typed number that is [in doubt](../docs/reference/schema.md#numbers-as-categories), such as 4.1 where the logs had `4.10`. Pass a string.

`nightjar.Error` names the column whose values are refused. It is also raised for values that do not fit their column, for ids that floats have rounded, and for durations in a column that was trained as integers.

`predict` takes a custom worker's `Rows` only if that worker's job encodes each column as the model does.

- `nightjar.train` passes no option for a keyword whose value is `None`.
- `nightjar.train` returns an empty dict if `only_new` has found no first file yet.
