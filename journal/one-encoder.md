# One encoder

## The problem

In 0.2.0 the step from text to a feature was shared, but the step from a typed value to text was written twice: for Parquet, and for Python with `str()`.
On synthetic files of 2,000 rows, Python's scores differed from the command's for every row with padded strings, 86% with commas in list items, and 78% with a
pandas `Float32` category. With an `hour=07` folder, which pandas reads as 7, 42% differed. Labels, trials and weights were also written once for each parser.

## What was chosen

`input/typed_values` spells every typed value, for Parquet and Python alike. `ColumnEncoder` then decides which spellings are one value, and `TargetReader`
reads the label, trials and weight. The parsers keep shortcuts for common values and hand it every other row.

| Choice | The alternative, and why not |
| --- | --- |
| Text stays the meeting point. | A typed entry into the encoder needs a rule for each pair of stored and learnt types. Text needs one for each, and CSV must agree anyway. |
| A stored list travels as length-prefixed items. | Joining by the separator was the fault. It also let `explain --row` read past its effects for an item with a comma. |
| Lost leading zeros are put back. | Refusing them, as 0.2.0 did, needs a sample with several lengths, so it misses one row or one hour's file. |
| Python refuses durations for a column that was trained as integers. | Their ticks would match a file written from that very frame, and silently not one in another unit. Parquet does not say which. |
| Ids rounded to 32-bit floats are found by their values. | The stored type is gone once pandas has written CSV. All long values must be floats, with 20 bits of evidence, and one must use the float's last bit, so that round sizes pass. |
| A zone's abbreviation leaves the time as written. | A table would have to guess among the zones called IST or CST. |
| `reads_literals` marks columns that follow the new rules. | Applying them to all would change the predictions of released models. |

## How it is held

`test_one_encoder.py` draws 16 types, each as an inferred column and as a category, and 8 kinds of list. It compares Parquet with three CSV writers, the C library,
and up to ten Python forms of each column, bit for bit.

**Wrong guess:** that a 32-bit float need only be spelt by its type. The test's first run failed on 64-72% of rows, because pandas widens such floats
when it quotes every field, as `to_pydict()` always does. So the rule moved into the encoder, where `9.600000381469727` is `9.6` from any source.
The price is that `17.10` and `17.1` are one category, which any frame would have made them. That was [undone later](categories-are-text.md).

## A new column under a running Python scorer

A C scorer names its columns once, so a version that needs more can be refused. Python names them in each call. Remembering every call's columns would block
a version for good, and remembering only the latest fails a process that has not been called yet. So the latest call decides, and the previous version is kept
while it needs fewer columns: a call that only it can score moves the model back. That costs the memory of two versions until the next night.

## Cost

The first version respelt every integer of a Parquet category, and `eval` of 400,000 rows of ten categories took 1,248M instructions for 0.2.0's 1,060M
(cachegrind, without the Parquet reader). Integers have one spelling, and without that step it takes 914M. The same rows as CSV take 1,416M for 1,362M.

## Not solved

A column that was empty in a model of 0.2.0 stays a category, as that model does not say so. Parquet files whose durations change their unit are not noticed.

## Real writers

One table of 15 columns was written in 22 ways by Spark, DuckDB, Polars, pandas and pyarrow, and in Excel's forms. A model of each scored every other file to within 0.001 of AUC, or refused it with the column's name.
Of 31 Python forms, two were wrong. pandas and Polars read a Parquet UUID as 16 bytes, so every score differed, by up to 0.14: a column of UUIDs now says so in the model, and Python spells such bytes as the reader does.
And a frame's `to_dict()` maps each column to a dict, whose keys were scored: that is now a `TypeError`.

## Tied scores

`test_one_encoder.py` wants 500 rows to have 500 scores, and failed now and then. The ties are chance. Two workers never train quite the same model, and 296 runs on one input gave three ties, each between other rows. The gaps of up to 100 units in the last place between neighbouring scores predict 2.8. Some nine in ten of the tied rows' effects differed, and their sums agreed to about 10⁻⁷.

The test now trains a second model, and allows no two rows to tie in both. As before, fewer than ten may tie in the first.
