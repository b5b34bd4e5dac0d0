# One schema

## The problem

Release 0.1.0 let each reader guess a file's shape, and took every undeclared column for a category. Fourteen kinds of ordinary
input gave a useless model with exit code 0: a price column scored AUC 0.49 where 0.77 was possible, ids written `107.0` scored
0.55 against 0.80, and two stray quotes hid 200 of 300 rows.

## What was chosen

The survey resolves quoting, columns and types from a text sample, and stores one `ColumnEncoding` for each feature column.
`ColumnEncoder` turns a value into a feature and knows nothing of files. The parser's kernels are shortcuts for it, and a test
holds the two equal on every instruction set.

- **Old models are a special case of the new encoding.** Cuts divide the old power-of-two buckets instead of replacing them, and
  `verbatim` turns off respelling. The migration only fills in fields. Plain quantiles were not built: they need a second
  formula, and make Criteo's counts pay for a search that they do not need.
- **The separator stays per file, and the quoting is per input.** Folders that mix separators worked before. A file's first
  lines rarely show its quoting.
- **Paired stray quotes are refused, not guessed.** The bytes are also a valid field of several lines. The check is in the
  scanner, because the pair is usually outside the sample.
- **Integers are numbers only on evidence**: the name, or an analysis of variance of the labels over the distinct values. Those
  that repeat keep their value as a second feature, so a wrong guess costs little.
- **Every training file's header is read.** A sample would lose a column that few files have. It costs a request for each file.

## Wrong guesses

Both showed on 100,000 synthetic rows of one day, scored on 20,000 of the next. Without the time column, calibration was 1.02.

| First try | Calibration | Cause | Now | Calibration |
| --- | --- | --- | --- | --- |
| Always emit the weekday | 1.10 | A feature of every row takes part of the bias, and is gone the next day. | One feature until a job spans three weekdays | 1.03 |
| An `hour=` folder is empty where scored files lack it | 1.18 | The empty value had never been trained. | Empty in one training row of eight | 1.05 |

So a chain of single nights learns no weekday. That would take a bias that stays put across warm starts.

## Speed

The first version was slower: 1.68 times on a small Criteo file and 1.38 on decimals, in CPU time on a loaded machine. The
first was not the kernels, as guessed, but finding the layout, which split 20 lines under seven separators for every piece. It
now tries only the separators that occur. The second was a binary search of the cuts for each value. Comparing a vector of
values with every cut in turn brought it to 1.05-1.09.

Instructions a row, from `valgrind --tool=cachegrind` on `input_bench` (AVX2), as the difference between one and three repeats:

| Form | Before | After |
| --- | --- | --- |
| criteo | 1,999 | 2,099 |
| csv | 2,131 | 2,233 |
| csv, all quoted | 6,506 | 6,618 |
| csv of decimals, now with cuts | 3,704 | 3,939 |
| libsvm | 5,595 | 5,563 |
| ratings | 437 | 439 |

CPU nanoseconds a row on an otherwise idle AMD EPYC, d66a59e against df8b717, as the range of five alternating runs of `input_bench`:

| Form | Before | After |
| --- | --- | --- |
| criteo | 186-281 | 193-292 |
| csv | 229-336 | 229-325 |
| csv of decimals | 215-250 | 217-230 |
| libsvm | 478-813 | 497-813 |
| ratings | 42-69 | 42-64 |

The ranges overlap, but Criteo's 4% agrees with the instruction count, so it is probably real. The likely cause is that the scan
of each line now also looks for points and backslashes, which tell a batch that may hold `7.0` or `\N`.

## Columns that pass with time

Zeroing the gradient of a constant column was not enough. The table has the next day's calibration against the true chances, for two sites and two nights
of 100,000 rows each, with a daily cycle.

| Extra column | Before | With its values made one feature |
| --- | --: | --: |
| None | 0.93-1.00 | 0.93-1.00 |
| A batch number, 8 a night | 1.15-1.25 | 0.93-0.98 |
| A rising integer; a rising decimal | 0.99-1.09; 0.96-1.15 | 0.93-0.98; 0.92-1.01 |
| A new id each hour, under a name that says nothing | 1.05-1.20 | 1.06-1.16, and 0.93-1.00 from the second night |
| A `day=` folder | 0.93-1.00 | 0.93-1.00 |

So what remains is the spread of the bias in a small night, which no column causes. Within one night a batch number looks like a sort key such as the site,
and dropping that would cost far more, so it takes a second sign. Centring such a column's weights would need none, but was not built: it does nothing
for a counter, whose last bucket is served, nor for a new value that collides with a trained weight.

Text among undeclared numbers used to be a category, so `(1.5)` or a row of units was scored in silence. Only the words of the training sample now are.
An ordinary row of decimals costs 1,812 instructions, before and after.
