# A table that lasts a year

The table was sized on the first night, and ids that never came back stayed in it for good.

**Growth.** A key is a range of hashes, so doubling splits each key in two. Both halves get the old
weight, and every feature's weight is unchanged. One half is usually a useless copy, which only
expiry removes. Until it is used each copy counts as a half, or the table would seem as full as before
and double every night.

**Where to keep a weight's age.** We built only the last of these.

| Option | Cost |
| --- | --- |
| A byte beside each weight | An eighth more memory, and a new plane in snapshots and models. |
| Compare with the previous model at export | Each server reads or holds that model twice. |
| Decay the sum of squares, and drop small ones | The rates change, and an id that was clicked outlives one that was not. |
| The low 13 bits of the sum of squares (cc87715) | A warm start rounds that sum by up to 0.1%, and a fold clears one bit. |

Age first counted warm starts, so hourly jobs forgot a feature after 30 hours. By the clock alone, a backfill would never expire anything.
So it counts changes of the date in the input's name, or of today's date if there is none.

40 nights of 50,000 rows, in which a fifth of the ids are new each night; one run each:

| | Weights | Full | Log loss |
| --- | --: | --: | --: |
| 0.1.0 | 1.0M | | 0.5219 |
| Growth, and expiry after 30 jobs | 8.4M | 28% | 0.5159 |
| Growth, and expiry after 7 | 2.1M | 32% | 0.5151 |
| A large table from the start, without expiry | 33.6M | 10% | 0.5138 |
| Sequential AdaGrad at the default rate and beta | 67M | | 0.5134 |
| The same, tuned: rate 0.4, beta 5 | 67M | | 0.5065 |

Expiry after 7 wins here, as no id ever returns. The default is 30, so that weekly and monthly visitors
keep their weights.

The gap of 1.9% to the tuned learner has two causes. Collisions cost 0.4%, so a table of under 2²⁵ weights now grows at 15% full, not 40%: 0.5143.
The rest is tuning, as these planted weights are three times what the defaults expect: with room and equal settings, the two learners
are 0.08% apart. `--learning-rate 0.4` wins back half (0.5100), and the rest is presumably beta. A warm start could estimate both from
the model's weights. We did not build that.

## Matrices of unequal size

Columns are dealt to matrices in turn, so with equal sizes a few matrices held nearly all weights in use, while the report gave the mean. Now each gets a share by its expected distinct values.

A few thousand sampled rows must stand for billions. Counting values that appear once would take ids that come in bursts for common ones, so we compare the sample with its two halves, and repeat that growth for each doubling of the rows.
That overrates a column whose values run out beyond the sample, and underrates one with a few common values and an endless tail. At first only a quarter of the table was shared evenly (1da2edc).
But `--tail 0.1` gives every category such a tail, and on 36 million distinct rows the fullest matrix was then 48% full, where equal sizes give 33%. With half shared evenly the same counts give 32%, and no matrix has under half of an equal share.

Keys depend on a matrix's size, so a warm start keeps the proportions, and each matrix doubles by its own fullness. Earlier models have only a total; they count as evenly full for one more night.

## The defaults of 0.3.0

A new table has 512 × √(features in all rows) weights, rounded up to a power of two, and at least 2²⁰.
A matrix doubles when it is over 15% full, or 40% in a table of 2²⁵ weights or more.

## The finer rules

The manual states the rules that a user needs. These complete them.

- For a job's day, a date over a week in the future gives way to another in the same path, and is forgotten once a job has a date over a week before it.
- A warm start with another learning rate changes no weight, with L1 either.
