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

**Tests.** `test_an_item_that_a_list_repeats_counts_once` and `test_a_few_long_runs_of_one_item_do_not_make_factors_diverge`.
