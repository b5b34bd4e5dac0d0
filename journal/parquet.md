# Parquet

Teams keep their logs in Parquet, and had to convert them to text for each night. Debian 12 has no reader, so Arrow comes from conda-forge.

## A program, not a plug-in

The first plan was a shared library behind a C interface. It fails before it runs: Arrow 25 needs `GLIBCXX_3.4.31` and `CXXABI_1.3.15`,
and a process that has Debian's `libstdc++.so.6` (3.4.30) cannot load another of that name. Arrow also brings its own libcrypto, libcurl,
libzstd and protobuf: over 100 libraries and 138 MB. `dlmopen` was not tried; it would put a second C library under the sanitizers and
under Python. So Arrow lives in `parquet-reader`, as AWS's library does in `aws-credentials`, and a file that crashes it cannot crash a worker.

At first that program decoded everything and sent entries and indices through a socket. Now it answers three questions and opens no file:
what a footer says, what a page in a rare codec holds (gzip, Brotli, LZ4), and what a page in a rare encoding is as plain values (the
three deltas, byte stream split). So each encoding has one decoder, and ours are four: page headers, runs, plain values and [Snappy](#a-snappy-decoder-of-our-own).
Dropping Arrow altogether would save 140 MB, but footers are where writers differ most, and it knows their faults.

## Parquet is csv

The model stores `CSV` as its format, and each file is known by its first bytes. Scoring across formats, warm starts and the gate then need
no special case. The planner counts bytes of text, so a row stands for 8 bytes a column, and sampling and mixing work unchanged.

## The first reader, and why it was replaced

With Arrow decoding, a row of Criteo's layout took 710 to 780 ns of both processes on a busy machine, and a whole job 1,600 ns against 590 from text.
A quarter was the socket. The job's own report hid this: it counted a built-in worker without its children, and the reader is one. An agent now counts
the children of every thread of every process, and inherits those that outlive their parents. No published figure came from that report; this journal's came from `perf stat`.

## Pages in the worker

A column's batch is 1,024 indices: null, an entry of the dictionary, or a value of the batch's own. Entries stay in the plain encoding until the encoder
visits them, so a dictionary that overflows needs no second path, and a list is the same with row ends. Each entry is hashed when a row first needs it.

These steered the work. They are paired CPU times on a busy Zen 5 machine; [the cost as built](#the-cost-as-built) has the clean ones.

| Question | Tried | Kept |
| --- | --- | --- |
| Which Snappy? | ns a row, best of three: conda-forge's 1.2.2 99, 1.2.1 102, 1.1.10 105, 1.1.8 69; Debian's 1.1.9 70, and 73 linked statically. Its `RawUncompressToIOVec` is a tenth slower. | Debian's at first, and now our own. Neither it nor 1.2.2 was built with SSSE3, and it calls `memmove` for each tag, which is about half of its time. |
| How to look up 40 features a row, in 7 MB of tables? | Cycles a row: a plain loop 154, unrolled 126, AVX-512 gathers 171, a pass of prefetches and then the unrolled loop 91. Huge pages changed nothing. | The prefetches, a column ahead, now inside the loop that gathers. |
| Ids stored as 64-bit integers | `to_chars` and then the hash: 203 ns for a row with four of them, against 134 from CSV. Spelling 512 by multiplication before hashing any: 139 against 121. | The second. |

**The wrong guess was that rows would be the cost.** To open a piece in the middle of a row group decompresses 6.5 MB of dictionaries, and planning and
the gate take 250 samples of a few hundred rows. A job of 7.5M rows took 21 CPU-seconds against 7 from text. Now a reader of few rows copies out
their entries and hashes no others; near the start of a group it decompresses only the start of the dictionary, and elsewhere it shares the whole with its neighbours.
Moving every sample to the start of a group would be cheaper still, but would hide the order of the rows within one.

## A Snappy decoder of our own

The rule was to keep the library. But the library alone took as long as all of reading text (79 to 118 ns a row against 85 to 110, on the busy Zen 5), so no other work could reach parity.
Debian 12 and conda-forge have no faster build for C++: conda-forge's newest still has no SSSE3, AVX2 or BMI2 instruction. A row of Criteo's layout is 11.6 elements of 10 bytes,
which alternate unforeseeably between literal and copy. Ours moves 32 bytes for either kind without a branch, and sends the rest (about 1 in 150) through one plain, checked function.

All pages of one file of 1.25M rows, each given to every decoder in turn. The figures are ns a row in the calmest of nine runs on the busy Zen 5:

| Decoder | ns |
| --- | --: |
| conda-forge's 1.2.2 | 112 |
| Debian's 1.1.9 | 79 |
| No branch, the next tag found through a table | 42 |
| The same, by arithmetic | 34 |
| The same, from sizes that a vector loop works out for 512 possible tags at once (kept) | 30 |

Moves of 16 bytes gained nothing. I guessed that loads waiting for recent stores were the rest, but without any such load it is only 6% faster.
A whole job takes 753 ns a row, against 857 with the library. The price is 150 lines that read untrusted bytes, and a reliance on GCC choosing a conditional move: a variant that was changed only in its move size ran 1.8 times slower, probably for lack of one.
The library's side is 4ca167a, and 2c2f810 replaces it. It stays as the reference of `snappy_fuzzer`.

## The rest of a row

With Snappy, the first two lines took one thread's reading from 262 to 155 ns, beside text's 108. The others are from `input_bench --step-rows 65536`, with all variants sharing one core, three times.

| Change | Effect | |
| --- | --- | --- |
| Nulls as a bitmap, in which a run of present values costs nothing | Runs and nulls fell by about a third | Kept |
| Short texts hashed in vectors, and equal lengths checked eight at a time | Not timed alone | Kept |
| Prefetch the next column's page, not this one's next batch | 1 to 6 ns less | Kept |
| Prefetch entries while gathering, not in a pass before | 1 to 7 ns less | Kept |
| Numbers converted in vectors, and the gather unrolled | 4 to 7 ns less | Kept |
| No prefetch of entries, or only for dictionaries of over 16,384 | 20 to 40, and 10 to 16 ns more | |
| Batches of 4,096 rows, or of 512 | No change, and 4 to 8 ns more | |
| Indices straight to the model's codes | Not built. The rows' fingerprint needs every feature, so codes would be a second gather, which costs what the model's own probe does. | |

## Remote files, and what the planner fetches

**The wrong guess was again that rows would be the cost.** Each case was counted in nginx's log, on one machine.

| Case | Before | Cause, and change | After |
| --- | --- | --- | --- |
| Planning 24,000 files of 500,000 rows | 50,521 GETs, 3.1 GB | Every footer was read, though no file was then cut. A file that would stay whole is no longer opened. | 2,553 GETs, 1.2 GB |
| The survey's 64 samples, at the starts of row groups | 1.2 GB | Whole dictionaries and 256 KiB a column. A sample now fetches the first page and the start of the dictionary, eight columns at once. A page with a checksum is still fetched whole. | 4,729 GETs, 0.19 GB |
| Reading one such file | 51 GETs | One for each column and block. Chunks that touch share a request, and small ones leave their room to large ones. | 5 GETs |
| A whole job on 48 files, 5.0 GB | 13.5 GB | A sample inside a row group fetches all pages before it. It now moves to the group's start, as in an archive, unless it is the input's very end, where sorted labels show. | 5.7 GB |

A part of a row group is now at least 16 MiB of text, or 1/64 of the input, and remote parts are three times as long. A mixed job of 4M rows had been cut into 1,024 parts, each smaller than a page.
Few large remote row groups still cost more than their size: 2.0 GB for four files of 79 MB and 12 workers. Parquet's page index would mend that, but pyarrow writes none by default, and it was not tried.

## Checks

- `parquet_fuzzer` takes any bytes as a column chunk, and compares a seek with reading through, and each feature with that of its text. 2.7 million guided runs under
  ASan and UBSan found one fault: Arrow believes the count inside a delta page, and spent 6 s on 60 bytes. It now gets a bounded pool. After the last change to decoding, 1.9 million more found none.
- `snappy_fuzzer` compares our decoder with the library, on whole and cut input: 2.0 million guided runs under the same sanitizers found no fault.
- 1.25M rows of Criteo's layout get the same predictions from text and from seven files by DuckDB, Polars and pyarrow.
- Files of 30,000 rows and 18 columns from DuckDB 1.5.1 (both versions, six codecs), Polars 1.44 and fastparquet score as pyarrow's do. Polars drops the UUID type, so that column differs.
- The 83 files of `apache/parquet-testing` give what the first reader gave, value by value, whole and after a seek. Both refuse the same columns of nine.

## Assumptions about Arrow

The headers are those of libparquet 25.0.0, whose comments are its API reference. Spark's files are imitated with pyarrow's options, apart from those in `apache/parquet-testing`.

| Assumed | Checked against |
| --- | --- |
| A decoder may be given the count of values without the nulls, and its byte arrays last until its next call. | `parquet/encoding.h`; the test's `delta` file |
| INT96 is a Julian day and nanoseconds, converted without a check for overflow. | `parquet/types.h`, `DecodeInt96Timestamp` |
| Snappy, gzip, Brotli, zstd and both forms of LZ4 are read; LZO is not. | "Reading and writing Parquet files", Compression, arrow.apache.org/docs/8.0/cpp/parquet.html |
| A list has three levels, or two, or is a bare repeated field, under any names. | parquet-format's `LogicalTypes.md`, Lists. Its rule 4, a struct of one field named `array`, is read here as a list of that field. |
| The metadata of an encrypted column throws without a key, while other columns stay readable. | Observed only: the test's `secret` file. |

## The cost as built

**The aim was Parquet no dearer than plain text, and it is missed:** a large job takes 1.17 times text's CPU time, down from 2.0 in 71d9c1c and 1.4 with pages in the worker alone.

`taskset -c 0-15 bench/parquet_night.py DATA large/text large/snappy ...` on an idle AMD EPYC with AVX2: 4 servers, 12 workers, pyarrow's defaults without statistics, launch to model.
CPU ns a row of all processes, as the median and range of four alternating runs. Log loss agreed to 0.0001 within each size.

| Input | 71d9c1c | 275d247 | Seconds, before and now |
| --- | --: | --: | --: |
| 60M rows in 48 files: text | 685 (601-698) | 645 (601-679) | 3.6, 3.4 |
| Parquet, Snappy | 1,362 (1,205-1,436) | 753 (707-816) | 7.2, 4.0 |
| The same, with Debian's Snappy library | | 857 (822-878) | 4.4 now |
| Parquet, zstd | 1,368 (1,258-1,456) | 880 (832-914) | 7.2, 4.5 |
| 4M rows in 4 files: text | 1,580 (1,507-1,611) | 1,557 (1,483-1,611) | 1.2, 1.3 |
| Parquet, Snappy | 4,610 (4,484-4,748) | 2,250 (2,197-2,370) | 3.0, 1.7 |
| 20M rows in 2,000 files: text | 832 (811-853) | 816 (802-849) | 2.0, 2.1 |
| Parquet, Snappy | 1,762 (1,688-1,794) | 1,058 (1,025-1,166) | 3.1, 2.4 |

The report of 71d9c1c showed 54% of the large Snappy job's time, and 36% of the small one's. It now shows 99% and 97%.
In an earlier series, partial and shared dictionaries for samples gained a tenth of a large job and over a quarter of a small one.

**Roofline.** One profile of the large job, scaled to 753 ns: gathering features 72, Snappy 64, runs and nulls 26, reading 25, plain values and hashing 19, and most of 42 in `memmove` and `memset`.
The gather waits for memory. Each 512 rows touch 6.2 cache lines of the tables for every row, and those do not stay in L2 until the next 512.
Visits of 4,096 rows would touch 2.6, but must write and read 5 more for their output; one byte for a number's bucket would make it 4.8. Neither was built.

A small job's extra 2.8 CPU-seconds are mostly fixed. On the busy machine, starting the reader program took 0.6 s for 13 processes, since it links 130 libraries,
and the planner's samples inside row groups took 0.9 s. The rest is dictionaries that each of the 48 parts decodes again, and fresh memory for them.

## Planning a large remote night

Planning 1,248 files took [24 s on a cluster](hundred-cores.md#release-030), against 7.6 s for 24,000 zstd files. **The guess was a cost for each file, and it was wrong.** It is the samples: the survey's 32 places twice,
61 for the order and 127 for the gate. Each place takes 64 to 72 requests of 40 KiB, which made 18,500 GETs and 761 MB, whatever the number of files. The profile is flat, and nearly half of it is the kernel.

a2dda75 makes two changes. The submitter, and `inspect`, keep those blocks, within the 128 MiB that already held the starts of text files. And in remote Parquet that stands for 2 GiB of text or more,
each sample keeps to the places of the next finer one. No sample is smaller, but the gate's rows now include the survey's.

The files were hard links to one Snappy file of 1.25M rows in Criteo's layout, behind `deploy/storage.sh` on loopback. `taskset -c 27 nightjar train --format criteo --data URL --workers 88 --servers 2 --replicas 2 --weights 1000000 --accept all`
was timed to its line `Input:`, on an idle AMD EPYC, in four rounds after one to warm up. The first two variants are a2dda75 with the changes switched off in the source.

| Files | Variant | GETs | MB | Seconds | Median | Warm-up |
| --: | --- | --: | --: | --- | --: | --: |
| 1,248 | Neither | 18,506 | 761 | 3.22, 3.36, 3.26, 3.21 | 3.24 | 3.51 |
| 1,248 | Kept blocks | 15,764 | 646 | 3.27, 3.16, 3.17, 3.15 | 3.17 | 3.57 |
| 1,248 | Also shared places | 10,500 | 431 | 2.63, 2.73, 2.69, 2.56 | 2.66 | 2.52 |
| 12,480 | Neither | 18,519 | 763 | 3.85, 4.02, 3.93, 4.01 | 3.97 | 4.47 |
| 12,480 | Kept blocks | 16,074 | 659 | 3.99, 3.92, 4.13, 3.96 | 3.98 | 4.04 |
| 12,480 | Also shared places | 10,530 | 435 | 3.38, 3.20, 3.38, 3.25 | 3.32 | 3.71 |

Kept blocks alone save no time here, and shared places can save no request without them. Ten times the files add only their HEADs. Every run estimated the rows exactly.
The survey's click rate moved from 13.4% to 14.2% and 13.8%: all files are the same, so it sees the same few hundred rows, in other proportions.

**The 24 s were not reproduced,** since loopback makes requests and bytes cheap, and the cluster was not run again. If its time follows them, about 14 s remain. The gate's 127 places are 9,000 of the remaining requests.
Not tried: a smaller first block for a large dictionary, of which a sample needs about 10 KB; and reading only the start of a page of indices.

## The finer rules

The manual states the rules that a user needs. These complete them.

A category or a list without a kind notes how its values are written. It settles that on its first night with two different values, and no later night changes it. A spelling that only one sampled row has does not count.

| That night had | Scorers then accept |
| --- | --- |
| Plain numbers, or numbers that are all filled with zeros to one width | Numbers, which are filled to the same width. So 2134 is read as `02134`. A float must have enough bits for the value. A number that a later night writes otherwise, such as `007` or `4.10`, is [in doubt](../docs/reference/schema.md#numbers-in-doubt), and is refused. |
| Other numbers, such as `$5`, `4.10`, or `007` beside `90` | No numbers. The exception is that a column which wrote `4.10` accepts decimals, since they keep their zeros. |
| `no` and `yes`, and no numbers | No numbers. |
| `true`, `True` or `TRUE` | Booleans, which are spelt in that way. |
| Only whole numbers | Booleans too, as `0` and `1`. |
| Dates or times that are written as in [the manual's table](../docs/reference/parquet.md#values) | Dates and times. A date and a timestamp at its midnight are one value. |
| UUIDs in capitals, without dashes, or as bytes | No UUIDs. |

A scorer refuses any other typed value, and you must pass the training files' text instead. Training does not refuse it, and reads it by [the manual's table](../docs/reference/parquet.md#values).

A category that release 0.5.0 or earlier learnt from `Int128` goes on reading its 16 bytes, and refuses the number's digits. Give `--categorical COL:number` to learn it afresh from the digits.

Very large remote row groups make planning slower. To sample one, `train` must fetch all its pages up to the sampled place.
