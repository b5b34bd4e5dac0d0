# Doubts from all rows

## The problem

[Numbers in doubt](kinds-of-categories.md) came from each night's sample of about a megabyte. In `tests/bugs/spelling/rare-spelling-escapes-the-sample.py`, a hundred rows of `4.10` in 8 MB escape it, and the typed 4.1 scored as unseen. The same change had left two more wrong answers, which are at the end of this page.

## What was chosen

The parsers show each value of a category or list without a kind to `OddNumbers`. It applies the sample's own test, `IsSpeltAsTyped`. A tally for each odd number travels with the steps, and the master adds the doubts to the model that it publishes. A master that takes over reads the tallies again. No message or stored format changed.

- **Two rows of a night raise a doubt.** One row is a slip. Counts are divided by the epochs.
- **A reader lists at most 65 numbers of a shape.** Over 64 put the whole shape in doubt, even with one row each. That bounds the tallies, and catches a file of padded ids that all differ.
- **`--format criteo` and held-out rows are not looked at.** Nor is a column that has a kind, or takes no typed numbers.

The cost to users: workers do not count the rows of the plain spelling. So two rows of `01` in a billion now make scorers refuse a typed 1, as they always did in a small night. They may be slips or a rare code, and no program can tell which. `COL:number` ends the refusal.

## Speed

The test was `lr` on 4 million rows of CSV with 17 columns: six of short integers, four of words, one each of 32 hexadecimal digits, 18-digit ids and versions such as 4.1, and four numeric ones. The machine was loaded, so the figures are shares of the job's samples in `perf`, and not wall times.

| Version | Share of the job's CPU time |
| --- | --- |
| One vector test for short fields, and a scalar one for the rest | about 6% |
| Cheaper tests first, for batches of only digits or only words; the scalar test inlined | 4% |
| A vector test for long fields too, and a cache of plain words for fractions | 2.6% to 2.9% |

The aim was 2%, which this mix misses. The ten columns of short integers and words cost 0.7% together, and the three others the rest.

I had guessed that the scalar test would take 2 ns a value. It took about 13. Lists and Parquet's strings still use it, and were not measured. Parquet pays for each entry of a dictionary, and not for each row.

## Options that lost

| Option | Why not |
| --- | --- |
| Recover texts from features after parsing, since the hash of 8 bytes can be inverted. | It needs no hook in the parsers, but misses longer texts and tagged items. |
| Count the plain spelling too, and doubt only a fair share. | It needs a count of every number or a second pass, and any share would be a guess. |

## `1.234` beside decimal commas

Under `:number`, it was read as 1.234 even where the file had `2,5`. Reading it as 1234 was rejected: a typed 1.234 reaches the encoder as the same text. So it is refused. A file with `2.5` and no decimal comma shows that its points are decimal, and passes.

At first only the text parser checked every row, and only of categories. Requests were not checked, since a typed 1.234 and the string reach the scorer as one text. Passing a flag with every value would have changed each interface. But all of them spell typed values in one place, which now writes `1.2340` for such a column. No writer groups thousands so, and it has the same feature. So one check of the text, `ColumnEncoder::CheckPoints`, serves files, lists, Parquet and requests.
A list's comma is now found from its items. It was sought in the whole text, so `2,5|7` showed none.

## `--eval` without weights

Scorers ask the weights whether a file's `2.000` means 2000, or its `2134` means `02134`. A job has no weights yet, so tonight's training sample answers for tonight, and the parent's weights for earlier nights. Either may show that the value was learnt as written, and then the file passes. The parent is loaded only if the held-out sample has such values. A custom worker's parent cannot be asked, so only tonight's sample judges there.
