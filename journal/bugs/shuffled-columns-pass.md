# A night with a few columns on the wrong rows was published

**Found by** [the journal](../gate.md). Without `--eval`, two shuffled columns of six passed.

**Cause.** Only the whole night's loss was judged, which the other columns keep low. A first night's loss is no measure at all.

**Fix.** Each night records, for each column, the variance among its values' true click rates or mean ratings. The estimate multiplies the residuals of pairs of rows, so chance adds nothing to it, and it serves ids too rare to be slices.
A night is refused if a column has under a sixth of its usual signal, by five standard errors. Values that have waned are discounted, and a recent night that was as weak excuses it.

The first version divided by each value's own weight. On downsampled nights that weight tells of the labels, and shuffled columns kept a quarter of their signal. It now divides by the count of rows.

**Cost.** 16 bytes for each column and night, and one more pass over the sample. A column that truly loses all of a strong effect, while its values stay, is refused once. A parent from before this fix has no such record, so the check begins a night later.

**What remains.** A weak column on a small night is within chance: one whose values differ by a third needs some 2,000 sampled clicks.

**Test.** `tests/bugs/nights/shuffled-columns-pass.py`, and `test_one_column_on_the_wrong_rows` in `tests/cluster/test_gate_learning.py`, which exited 0 before.
