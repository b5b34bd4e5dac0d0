# Kinds of categories, and numbers in doubt

## The problem

A category is [its text](categories-are-text.md), but Parquet, data frames and tensors hold numbers. A typed 4.1 may be the price that a file wrote as `4.10`, or the version before 4.2. The bytes are the same in both worlds, so no program can tell them apart.

Release 0.5.0 let each later night's sample guess. It filled typed numbers with zeros by their length, listed up to 256 numbers with their texts, and kept a filter of 381 bytes a column of the numbers that it had seen. Four wrong answers remained:

| Script in `tests/bugs/spelling` | What 0.5.0 did |
| --- | --- |
| `typed-number-misses-later-spelling` | With thousands of numbers the filter was full, so a later `4.10` was not listed. A typed 4.1 scored 0.12, and its text 0.38. |
| `short-exponent-differs-from-typed` | A model of Parquet took Polars' `1e-7` for unseen. |
| `small-float-scores-as-unseen` | Likewise for `0.00001`, which no padding of exponents would mend. |
| `old-column-misses-whole-thousands` | A column from before the filter could not tell that `2.000` meant 2000. |

## What was chosen

- **A column has a kind, which the user states or the first night settles.** Under `number`, training and every scorer parse a value and spell it as the typed number. Under `text`, typed numbers are refused. The encoder does this, so every interface agrees.
- **A category that Parquet holds as floats or decimals is of numbers by default.** Its writer had no text, so no spelling can mean anything.
- **Otherwise a later night changes no spelling.** It only adds to `doubted_numbers`, and scorers refuse those typed numbers with the remedy. The list holds hashes, since a number may be a user's id.
- **The weights judge a scored file that has two readings.** If the model has far more weights for 2000 than for 2, or for `02134` than for `2134`, the file is refused. That needs no record of earlier samples, so it works for old columns, and for modules too.
- **Old guesses are frozen** in `encode/released_spellings.h`. Old models read them, and no night adds to them.

## Options that lost

| Option | Why not |
| --- | --- |
| Refuse the first night that has an odd spelling, until the user names a kind. | One stray row would stop a night, even for users who only ever pass text. |
| Make every column of numbers a column of the kind `number`. | The version `4.10` would get the weight of `4.1` again. |
| Ask the weights about each typed number, and keep no list. | `lr` and `fm` hash their features. In a table that is 30% full, a third of new ids would meet a weight for `07` or `7.10` and be refused. It also cannot see a doubt where both spellings have weights. |
| After one odd number, refuse every typed number of its shape. | One `4.10` would stop the calls that pass 2.5. So a shape is refused only from its ninth doubt on, which also bounds the list. |
| Let every odd row raise a doubt. | One `01` among a million rows of `1` would stop every call that passes 1. So a single row counts only if the plain spelling does not recur. |
| Make Parquet's integer columns `number` too. | Every writer spells an integer alike, so it gains nothing, and it would merge a later `010` with `10`. |
| Let the default reach `count` and custom workers. | Tried. The counts of a Parquet file then differed from those of its CSV, in which `12.50` is a text. |

## What was left

Doubts come from each night's sample of about a megabyte. A spelling that is too rare for the sample raises none, so its typed number still scores as the plain text does. `tests/bugs/spelling/rare-spelling-escapes-the-sample.py` shows that.

Workers could list such numbers over all rows, and their tallies could carry the list to the model. That was not built. It would take every column of integers off the parser's fastest path, and it needs the rows of the plain spelling too, or one slip in a billion rows would stop a working call. A column with a kind has no such gap.

**Since then,** [workers look at all rows](doubts-from-all-rows.md), and `--eval` has its refusals back.

## Costs

- A typed 2134 used to be read as a later night's `02134`, which was mostly right. In a new series it is refused until the column has `:number`. Likewise a typed 4.1 is refused once `4.10` has come, even if `4.1` is a known version.
- `--eval` has no weights when it samples its files, so it no longer refuses `2.000` or zeros that a later night brought.
- A file with two readings makes `predict` load all rows of the model.
- The change adds more lines than it deletes. The first night's notes all stay, since typed booleans, dates and UUIDs need them. So does `NoteRewrites`, by which a model knows whether a custom worker's encoded rows fit it.

## Wrong guesses

- That giving a series `:number` would cost nothing. A column that always wrote `02134` would have lost every weight, so it keeps its width. One that always wrote `$5` does lose them, and counts as a new column when nights are compared.
- That the filter could go without a successor. The check for lost zeros had relied on the width that later nights guessed, and needed the weights instead.

## The finer rules

The manual states the rules that a user needs. These complete them.

You may give a kind to a column on any night of a series, and the series then keeps it. When a column becomes `:number`, a value keeps its weight if the files wrote it as a typed number is written, or always filled it with zeros to one width. So `4.1` and `02134` keep theirs, but `$5` does not. To change a kind that a column already has, leave the column out for one night with `--ignore`.

Under `:number`, a column that has decimal commas, such as `2,5`, refuses the text `1.234`, because it may mean 1234. That holds in files, lists, requests and data frames. Write the value as `1234` or as `1,234`, whichever you mean, or pass it as a typed number.

A file is refused, when it is scored and as `--eval`, if it has `2.000` where the model learnt `2000`, or `2134` where the model learnt the distinct text `02134`.

When a typed number is in doubt:

- Workers look for such spellings in every row. Under `--format criteo`, only the sample is searched.
- A single row with `01` is taken for a slip. It puts 1 in doubt only if the night's sample has that row, and at most one row with `1`.
- If over eight numbers of one shape are in doubt, all numbers of that shape are. After many codes like `02134`, every typed number of four digits is refused. Single slips in over 64 numbers of one shape have the same effect.
