# Values that training never saw

In a night that is in order of time, each step holds one hour, and the hours' weights take a part of the intercept. A row without a known hour has a weight of 0, and lacks that part.
The same holds for a `day=` folder or a batch id. A column's weights and the bias are only determined up to a constant, and nothing fixed it.

## What was tried before

Mean prediction over the true chances, on synthetic nights of 1.5 million rows; a first and a second night:

| Scored rows | 0.2.0 | The bias starts at 0 | [It starts at the sample's log odds](level.md#the-first-bias) |
| --- | --: | --: | --: |
| Have an empty time | 1.47, 1.49 | 1.73, 1.76 | 1.27, 1.25 |
| Lie under `day=4`, after `day=1` to `3` | 1.01, 1.01 | 1.10, 1.14 | 1.03, 1.00 |

An `hour=` folder was left empty in one training row of eight. Without that, rows that lack the folder scored 1.65 to 1.74.

## Options

| Option | Verdict |
| --- | --- |
| Keep the mean at 0 while training | A step sees one hour, and cannot move the others' weights. Not built. |
| At export, move the mean from the column's weights to the bias | No scorer changes, but hashed weights cannot be listed by column. Every value that the sample lacks would move by the mean: rare ones, and those of earlier nights. Not built. |
| **Record each column's average, and give it to unseen values** | No stored weight changes, so neither does a warm start. |

## The rule

The workers that score [the level sample](level.md) also score it without each column in turn. The average is the one weight that would bring the predicted clicks back.
The mean of the weights would fall short of it by half their variance. The master saves the averages with the shift of the bias. Held-out scores, the gate's comparison and the model's formula all apply them.

- **An empty value** gets the average until [its own weight has been trained enough](bugs/one-empty-row-drops-average.md) beside other values. This goes by the feature, so no collision can spoil it, and it replaces the empty rows.
- **A new value** is one whose weight is 0. It gets the average unless more than 1 in 2,048 sampled rows have a weight of 0, or a value that does not recur in their shard's share.
  Training then meets new values all the time, as with ids, and the bias suits them. It also means that hardly any trained row's score changes.
- A column that has been constant so far gets a gradient of 1e-15 instead of 0. Otherwise the first of three days would pass for unseen.
- Columns that are unseen together [lose their overlap](bugs/averages-add-up.md), and [a small night counts by its share](bugs/partial-night-sets-averages.md).
- `--level latest` now keeps a sample too, for the averages alone. A warm start too small for a sample keeps its parent's.

## What it gains

Nights of 1.5 million rows in order of time, with a daily cycle and four columns of 5 to 100,000 values. The range of three seeds that were not used in development, each with a first and a second night:

| Scored rows | 0.2.0 | Before | Now |
| --- | --: | --: | --: |
| An empty time | 0.87-1.45 | 0.89-1.20 | 0.99-1.00 |
| No `hour=` folder | 0.94-1.06 | 0.92-1.02 | 1.00 |
| A new `day=` folder, after three | 0.97-1.00 | 0.92-1.07 | 0.99-1.00 |
| New batch ids, 8 a night | 0.97-1.03 | 0.95-1.01 | 1.00 |
| Two columns that group nothing, left empty | 0.69-1.07 | 0.69-1.03 | 0.99-1.00 |

We had thought that only grouping columns were at fault. The last row shows that any column is. `fm` averages only its linear weights, which was enough: an empty time went from 1.24 and 1.36 to 0.99, on one seed of 600,000 rows.

On generated clicks of 3,000 to 1.2 million rows, the same model with and without its averages gave 100,000 held-out rows the same scores.
Single runs of six cases of `bench/quality.py` at 2 million rows, and four of `bench/input_order.py` at 1.2 million, differ by up to 0.05% of loss. The largest is `viral`, which went from +0.16% to +0.22%.
None of its scores depends on the averages, so that is the spread between runs.

## What it costs

Training's steps are unchanged. On 4 million Criteo rows with two shards, the scoring at the end of a job took 0.05 to 0.08 s longer, on a loaded machine.
`predict` first took a sixth more CPU time, when it tested each weight as it fetched it. Testing 64 at once brought that to 0 to 5%.

## Left

- A new value that collides with a trained weight keeps that weight, and lacks the average. The chance is the table's fullness. That is probably why one `day=7` scored 0.94 to 1.05 over eight runs, where other days scored 1.00 to 1.01.
- Under `--l1`, a column with [over 128 values at 0](bugs/unseen-value-lacks-average.md) has no average for new values. Its empty value has one.
- A warm start trains a new value from 0, not from the average.
- A model of an earlier release does not say whether it learnt an empty value. In its warm starts the empty value is like any other: it gets the average only while its weight is 0.
- `libsvm` and the items of lists have no columns, and so no averages.

## The finer rules

The manual states the rules that a user needs. These complete them.

- An empty or new value that training never saw scores as its column's average, except new ones that collide or lie among many rare ids.
  That holds too where several columns or crosses of a row are unseen at once, though an effect that over 256 of them share is corrected only in part. A warm start on fewer rows than usual moves the averages only by its share.
  An empty value that training has seen keeps the average until its own weight is as far from 0, or fits its rows clearly better over all nights, or until it fills 1% of a usual night's rows. A night of over 16,384 rows is judged by a sample, which may not show the fit, so about 100 such rows in it are enough too.
  Once L1 has left over 128 of a column's values at 0, its new values score as 0 too.
- An unseen value scores as its column's average. The exceptions are a new value that shares its hashed weight with a known one, or lies among many rare ids. Once L1 has left over 128 of a column's values at 0, its new values score as 0 too.
