# Parquet

Teams keep their logs in Parquet, and had to convert them to text for each night. Debian 12 has no reader, so Arrow comes from conda-forge.

## A program, not a plug-in

The first plan was a shared library behind a C interface. It fails before it runs: Arrow 25 needs `GLIBCXX_3.4.31` and `CXXABI_1.3.15`,
and a process that has Debian's `libstdc++.so.6` (3.4.30) cannot load another of that name. Arrow also brings its own libcrypto, libcurl,
libzstd and protobuf: over 100 libraries and 138 MB. `dlmopen` was not tried; it would put a second C library under the sanitizers and
under Python. So Arrow lives in `parquet-reader`, as AWS's library does in `aws-credentials`, and a file that crashes it cannot crash a worker.

The reader sends entries and indices, and Nightjar hashes them. Hashing there would save a little copying, but `ColumnEncoder` needs
Debian's protobuf, and a second copy of its rules could drift from the first.

## Parquet is csv

The model stores `CSV` as its format, and each file is known by its first bytes. Scoring across formats, warm starts and the gate then need
no special case. The planner counts bytes of text, so a row stands for 8 bytes a column, and sampling, mixing and the closing sample work unchanged.

## Speed

4 million generated rows of Criteo's layout in four row groups, read by `input_bench --workers 1`. CPU time of both processes, on a
machine with a load near 50, so differences under a fifth are noise. zstd text took 470-630 ns a row.

| Step | ns a row, Snappy | Sampling, CPU-seconds |
| --- | --: | --: |
| First version: Arrow's default pool, all bytes through the socket | about 1,000 or more | 7-9 |
| The system's allocator in one arena, local files mapped, texts copied in bulk | 870 | 5.4 |
| Dictionaries decompressed only when a page needs them, default arenas | 710 | 2.9 |

- Zeroing new pages was 23% of the first profile. Each piece has a new thread, and the default pool gave each fresh memory.
- One malloc arena was a wrong guess: sampling's 16 threads queued on its lock.
- The expectation that Parquet would always beat zstd text was wrong. Where values repeat it takes 125 ns against 450. But
  pyarrow gives up a dictionary at 1 MB, and on Criteo's layout the pages then hold 110 bytes a row. With zstd pages, the profile is about
  a third decompression, a quarter the kernel (mostly the socket), and an eighth each Arrow's decoders, ours, and cache misses in the tables of features.
- Not tried: batches in shared memory, which could save at most 200 ns and would about tie with text; a cache of dictionaries for the
  64 samples of one survey; Parquet's page index, without which a remote piece that starts inside a row group fetches the pages before it.

A job of four workers counted one row group of 30 million rows, with a list column, in 2.7 s. Its last piece had to pass over most of
that group, as a new attempt would.

## Assumptions about Arrow

The headers are those of libparquet 25.0.0, whose comments are its API reference. All test files were written by pyarrow, some with the
options that imitate Spark. No file from Spark or BigQuery themselves was read.

| Assumed | Checked against |
| --- | --- |
| `ReadBatch` returns levels, and values without the nulls. `Skip` counts values, not rows, so it cannot serve lists. | `parquet/column_reader.h`, `TypedColumnReader` |
| `ReadBatchWithDictionary` gives indices, and a dictionary that lives as long as the reader. | The same. It is marked experimental, so `./dev` pins version 25. |
| It may be called page by page in a chunk that later falls back to plain values, and no read crosses a page. | **Not documented**: the header allows it only for chunks that are wholly dictionary-encoded. The test's `overflow` file checks it. Indices are checked against the dictionary here. |
| A page filter is called once for each data page, in order, and a page's `num_values` is its rows unless the column repeats. | `parquet/column_reader.h`, `set_data_page_filter` (experimental) and `DataPageStats` |
| A page lasts until its own reader's next `NextPage`, so one can wait while the dictionary is read. | `parquet/column_reader.h`, `PageReader::NextPage` |
| Checksums are verified only on request. | `parquet/properties.h`, where the default is false |
| `Peek` may buffer more, and its view lasts until the next call. | `arrow/io/interfaces.h`, `InputStream` |
| INT96 is a Julian day and nanoseconds, converted without a check for overflow. | `parquet/types.h`, `DecodeInt96Timestamp` |
| Snappy, gzip, Brotli, zstd and both forms of LZ4 are read; LZO is not. | "Reading and writing Parquet files", Compression, arrow.apache.org/docs/8.0/cpp/parquet.html |
| A list has three levels, or two, or is a bare repeated field, under any names. | parquet-format's `LogicalTypes.md`, Lists. Its rule 4, a struct of one field named `array`, is read here as a list of that field. |
| The metadata of an encrypted column throws without a key, while other columns stay readable. | Observed only: the test's `secret` file. |

## The cost as built

| CPU time of all processes | zstd text | Parquet |
| --- | --: | --: |
| A row of 16 columns whose values repeat | 450 ns | 125 ns |
| A row of Criteo's layout, where several columns of ids overflow their dictionaries | 570 ns | 710 ns with Snappy, 780 ns with zstd |
| Sampling 4 million such rows before training | 0.2 s | 3 s |
| Sampling and reading a file of 20,000 rows | 0.2 s | 0.6 s |

These are single runs of `perf stat build/bench/input_bench --workers 1` on a busy 32-core machine with AVX-512, with pyarrow's row groups of
a million rows. Cut into twelve pieces, such a group of Criteo rows costs 1,300 ns a row, so write at least as many row groups as there are workers.
