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

So a chain of single nights learnt no weekday, until `lr` and `fm` got [a level for each](weekdays.md).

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

## One column in 58 forms

A second trial gave one informative column many forms, on 10,000 synthetic rows, and scored 3,000 of the next day. Each figure is one run. A column that teaches nothing gives an AUC of about 0.52.

| Column | AUC before | Rule | After |
| --- | --: | --- | --: |
| Campaigns or stories whose names hold one date | 0.50-0.52 | A dated text passes with time only if it comes in runs, as a batch does. | 0.70 |
| Amounts of nine digits or more | 0.50 | They are numbers if they have a long tail *and* their size tells the label. | 0.74 |
| `20270101T120000Z`, `2027.01.01 12:00:00`, `Jan 01, 2027 01:00:00 PM` | 0.52-0.53 | They are times. | 0.75 |
| Spreadsheet times, shuffled | 0.53, at a calibration of 0.62 | They are times under the same test as Unix times. | 0.75 |
| Lists printed as JSON | 0.55 | Texts in brackets are lists. | 0.69 |
| Ids of ten digits that could be recent times | Not run; only their hour was learnt | If they recur out of order, beyond what a shuffled day's seconds would, they also give their value. | 0.67-0.71 |

We first meant to tell such ids from times. That cannot be done: a shuffled log with one time for each request's ten rows looks just like ids. Giving both features costs little in either case.

Still read badly, unless declared: [ids that are fractions](#durations-placeholders-and-spellings) (0.55), ids that are all whole minutes apart (0.57),
and dates whose age matters rather than their weekday (0.52). Their values fit the inferred type perfectly, so each would take a test against the labels, which few clicks cannot decide.

**A column with one value** has no type yet, like an empty one. Its weight is part of the bias, so nothing is lost when a later night types it afresh.

**Names.** `year=`, `month=` and `day=` folders were dropped by name, and a ratings column with a word of time was passed over. Now three folders in a row that spell a date are dropped under any names,
and a lone `day=3` is learnt. A name still does two things, neither of which loses a column: it lets scored files lack a folder such as `day=3`, which values cannot tell from `slot=3`,
and it makes a doubtful ratings header a refusal. Ratings in the wrong order (RMSE 59, for 0.34) are refused where the rating looks like an id, and an id like a time or a rating.

## Durations, placeholders and spellings

A third trial wrote 38 kinds of column with pandas, Polars, DuckDB and pyarrow in nine ways, and a table of eleven columns with Spark. Models of 10,000 synthetic rows scored every form. Each figure is one run.

| Input | Before | Rule | After |
| --- | --- | --- | --- |
| Durations in five spellings, and DuckDB's Parquet intervals | AUC 0.47-0.67 | The type `duration` buckets their seconds. | 0.73, with equal scores from every spelling and from Python's typed values |
| Times of which a sixth are 0 or 1970 | 0.52 | Three placeholders are allowed among many times, as among numbers. | 0.73 |
| 300 ids that spell dates | 0.55 | Digits that name over 80 days also give their value if they recur, as Unix times do. | 0.71 |
| Spark's CSV of a decimal category | Its zero, `0E-10`, was not Parquet's | A category of numbers reads a whole one in any spelling. | Equal scores |
| `1000,0` for an integer that also gives `COL.value` | 98% of scores differed, by up to 0.06 | The same. | Equal |
| Six different lists, from pandas and from DuckDB | 83% differed | Lists no longer need 64 different texts. | Equal |
| `True` and `False` below a second header row | A category, so `true` was unknown | Flags and lists need 95% of the values, as other types do. | A flag |
| Amounts or Unix times that only 0.1% of the first night has | A category for good: 0.50-0.66 on the second night | Such a category has no type yet. A rare number keeps its cuts, or a large night would lose what it had learnt. | 0.73 |
| `52,512` in a scored file | Damage | A scored file's own values say what its comma is. | Equal |

**A duration is a type of its own,** not a spelling of a number. pandas, Polars and Spark store one in Parquet as a bare integer, each in its own unit, and a numeric column would take those for seconds.
Now either form is refused by a model of the other. `03:24` and `30s` are not read, as they may be a time or an age band.

`00:03:24` is also a time of day. Giving both features needs no choice, but the hour makes damage of `25:00:00`. So it is a duration if any value is no time, or if most are under three hours and they do not rise.

**Not done: ids that are fractions.** Giving repeated fractions their value, as integers get, took 300 such ids from 0.55 to 0.71, and moved prices by 0.001 or less.
But it would add a slow feature to nearly every price, and one that depends on how many digits a writer keeps. Telling the two apart takes another test against the labels. A fraction stays a number.

**An embedding** teaches nothing (0.51). The summary's note on values that hardly repeat now counts a list's items too. One that is rounded to a few digits does repeat, and is not named.

**`WAHR` and escaped ids.** A flag already refused `WAHR`. A category of 1 and 0 looked only for English words, and a declared one was not checked. Both now refuse a scored file whose values vary, and of which none is of their kind.
That needs no list of languages. Python does not apply it, since a request may well hold only new words. Binary ids had no recorded spelling. They have one now, and values escaped with `\x` are refused.

Still wrong, with exit code 0: a model that was *trained* on `WAHR` or on escaped ids takes every other spelling for a new value, as it must for any category of words. Ids in hex or base64 pass too.
And `read_csv` turns `NA` and `None` into one missing value before Python's scorer sees them.

## The level of a value that training never saw

A column that groups the steps takes a part of the intercept. [Such values now score as the column's average](unseen-values.md), and an `hour=` folder no longer gets empty rows in training.

## The finer rules

The manual states the rules that a user needs. These complete them.

- Under `--trials`, the sample settles for all rows whether labels are counts or rates. They are rates if it has fractions and hardly any label over 1, and a later count then stops the job.
  Among whole counts, a fraction under 1 is damage. Counts may be fractions if some over 1 are.
- Among whole numbers, even one rounded id is refused. A scored file is also refused for words or `1,234` in place of digits, gained or lost zeros, booleans, ISO dates or times in another shape, respelt UUIDs, escapes for bytes that are not UTF-8, and another encoding than UTF-8. Most of these take ten such values in the sample, and a fifth of its rows.

**Headers under `--columns`.** A `csv` file may have a header even so, and its own names then count. Nightjar decides from the first line. With `--columns click,site,ad`:

| The first line has | Example | It is |
| --- | --- | --- |
| All of the names | `click,site,ad` | A header. |
| None of the names | `1,news,a1` | A row. |
| One name, which stands in another column, comes again in the next lines, or is a label of `--positive` | `1,ad,a1` | A row. |
| Some of the names in any other way, and as many fields as a row | `click,news,a1` | Refused. Give `--header yes` or `--header no`, which then holds for all files. |

`criteo` and `ratings` need `--columns` in two cases. One is a file without a header, when another file's header has the columns in an unusual order. The other is ratings whose rows are wider than their header, as R writes them.

**Quoting.** A warm start keeps `backslash` from its model. Where the guess of the quoting may be wrong, the job stops and asks for `--quote`:

- A row's escapes contradict the guess.
- A feature or a label has two backslashes in a row, which Spark and Snowflake write for one. Under `--quote double` they stay two.
- A quoted field holds newlines, which is allowed, but its lines look like rows.

**Names.** A column is found without a `table.` in front. But if training had both `user.country` and `country`, the first is never read from the second.

**Weekdays.** A date such as `09/12/2024 18:30` gives no weekday until some night shows which number is the month, as `13/12/2024` does. Models other than `lr`, `fm` and `deep` tell weekdays apart only once a single job spans three days.

**Warm starts.** `--ignore` may go on naming a column that the logs no longer have.

A numeric column's cuts never move. Suppose that prices double, and most of a night's values lie beyond the cuts. If that night has at least 200 rows, the column gains a second feature with new cuts, `price.cuts2`, and so on up to `price.cuts32`. Its crosses follow, as `price.cuts2:site`. The gate goes by the first cuts, and a custom worker gets only those.

**Leading zeros.** `007` and `7` are one value only in a *column of codes*, such as zip codes. That is a category which you did not declare, and whose first night with a number had more different whole numbers than words, and no number in two spellings. `count` jobs and custom workers have no columns of codes.

**Empty values.** An inferred time also reads a date in 1970 as empty.

A null word such as `None` keeps its own weight in scoring if training had it. If no night's sample met the word, and the column had about 10,000 or more empty rows for each row with it, the word is still scored as empty. For a list, the measure is 10,000 rows of any kind.

**Lists.** An array that NumPy has shortened to `[1 2 3 ... 7 8 9]` makes the line damaged. `deep` refuses two list columns whose names happen to share 16 bits of their hashes, so rename one of them.

**Declaring a column later.** Three kinds of column read two texts as one value, and go on doing so in a warm start. A column of codes reads `010` as `10`, a flag reads `True` as `true`, and a category or list that release 0.3.0 began reads `4.10` as `4.1`. If you then declare the column with `--categorical` or `--list`, the first night whose sample has both texts adds the feature `COL.text`, which learns their difference. When [nights are compared](../docs/reference/versions.md#each-night-is-trained-once), such a new feature of a list counts as a new column, and so does a change of the list's crosses.

A column that has had only one value has no type yet, and neither has a category that hardly any row uses. A later night chooses its type.

`predict` scores a line of only separators as a row of empty values. In a file of one column it refuses a blank line, so write an empty value there as `""`.

**Types.** `00:03:24` is a duration if most values are under three hours or any is over 24. Times in digits that recur may be ids, so they also give `COL.value`.
