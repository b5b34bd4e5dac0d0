# Weighted rows were trained twice

**Found by** a model acting as a tester, at b86985e. Under `--weight`, a night with half of the last one's rows in another order was published. Without it, the night was refused.

**Cause.** Rows with weights counted as totals, which [recur by design](../repeated-nights.md#overlap-or-chance), so 90% of them had to be in common. But most weights undo a sampling of single events.

**Fix.** Only `--trials` and ratings make totals. That rule stood in two places, and is now `RowsAreTotals`, so copies within a night and held-out rows follow it too.

A row's hash also changes with the columns, their types and its weight. `train` was silent about that, and now says with how many of the model's nights the rows cannot be compared.
It says so every night, since any night may bring old rows back.

**Not taken.** Leaving the weight out of the hash would find rows that were sampled anew, but every stored history holds these hashes, and a corrected weight would then look like no change.

**Cost.** Totals that are written with `--weight` may be refused, and need `--trials` or `--accept overlap`.

**Tests.** `test_weighted_rows_*` and `test_train_says_when_rows_cannot_be_compared` in `tests/cluster/test_known_nights.py`.

**What remains.** A second model, testing the fix, gave a night half of the last one's rows in another order. With `--trials`, and with ratings, it was published without a word.
Such rows recur in honest nights, so comparing them as single events would refuse those. `train` now says on each such night that they cannot be compared one by one.
