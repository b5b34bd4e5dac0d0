# An item that a list repeats unsettled training, and made `fm` diverge

**Found by** a model: histories padded with 0 up to 200 items cost over 3% of loss. And `fm` with default settings was refused in one run of three, on 6 million rows with 0.8% clicks and a list of up to 48 items.

**Cause.** An item that came k times was k features with one weight, so its step moved the margin k times as far as the rate allows for. In `fm` it also paired with itself k(k - 1) / 2 times: 1,128 at k = 48.
The factors' rate follows the mean length of the lists, so a few long ones among many short ones get no protection.

**Reproducing it** took seven kinds of night, each of 6 million rows with four real columns, and 24 workers on three cores. The original rows were not at hand, so this is a divergence of the same description, and not proof that it was the same.
We first suspected the very wide real column, which all seven have, and the sparse part's uncentred gradients.

| Lists | Release 0.3.0: held-out loss | Now |
| --- | --- | --- |
| Even lengths, popular items repeat | 0.0517, where `lr` has 0.0513 | 0.0512 |
| The same, padded to 48 | 0.0513 to 0.0527 in 3 runs | |
| Mostly short, popular items repeat, strong interactions, 0.6% clicks | Of 9 runs one refused, one at 0.0352, the others 0.0314 to 0.0322 | 0.0313 to 0.0316 in 7 runs, and 0.0323 in one |
| The same lengths and interactions, with 48 popular items but no repeats | | 0.0168 to 0.0171 in 5 runs; 0.0169 with 3 workers |
| Bursts of one item, where the clicks follow the count | 0.0559 to 0.0575 in 3 runs | 0.0576 |

**Fix.** In `lr` and `fm` a row has each item once. The last row is the price: how often an item came is no longer learnt, only the list's length. A value of k was no option, as it is the same product.
Repeats are dropped where a model takes its entries, and not in the parser, so counts, custom workers and the fingerprints of nights are as before. That takes 2.5% of the CPU time of `lr` with twelve items a row.
A model records the rule, so earlier ones keep their predictions until their next warm start.

A second set of 6 million rows confirmed the cause: 4% of its lists have 48 items, most of them one popular item. Release 0.3.0 diverged in 3 runs of 5, and the fix in none of 5. Where lists draw from only 11 items and each repeat counts, the fix cost 1% of loss.

**In `libsvm`** a repeated index still adds up, as hashed features need. But the level took a sampled row out of such a weight once for each repeat, each time with a wrong share of the centring.
With rows padded to 200 by one index, `lr` then scored 0.84 of the clicks in 4 runs of 6, and 0.97 in the others. Taken out once with its sum, it scored 0.97 to 0.98 in all 14.

**Filling with distinct items** lowered the default rate, which falls with the number of a row's entries. With 200 items that cost `lr` 6% of loss on 30,000 rows.
Entries that every sampled row has with one value no longer count, and it costs 2%. The rest is the filling that only nearly all rows have; leaving that out too would need a threshold.

**A repeated `libsvm` index paired with itself** in `fm`, which diverged in one run of three on 3 million of the second set's rows. A new series whose sample has a repeat now adds repeats up before it scales them.
Stored models lack `sums_repeats`, and score as before. The 3 million rows were not run again, so the end of that divergence is unconfirmed.
The first script demanded the loss of a model in which repeats say nothing. Adding up cannot reach that, and stays 3% above it, as a value of 48 does. So the script now demands the result of that value.

**Tests.** `test_an_item_that_a_list_repeats_counts_once` and `test_a_few_long_runs_of_one_item_do_not_make_factors_diverge`.

**Later: a way to learn the count, tried only in the data.** We gave each item a further item for coming at least 2, 4 and 8 times, in lists of 12 from 300 skewed items, and trained `lr` on 40,000 rows. In three seeds, the loss fell by 0.7, 2 and 10% where clicks follow the counts, and rose by under 0.1% where they follow presence. So this is no impossibility. It is not built, since every scorer, the export and the model's format would have to make those features. `tests/bugs/learning/count-of-item-is-not-learnt.py` is expected to fail until then.
