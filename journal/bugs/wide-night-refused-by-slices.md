# `slices` refuses an ordinary night of 2,000 columns

This is a [limit of the gate](../../docs/reference/limits.md#the-gate). Give `--accept slices`.

**Found by** a model acting as a tester. A common value with many clicks was taken for a bot.

**Cause.** A wide night keeps only the largest few slices of each column. A value without a past is measured against the range of click rates that its column has shown, and that range comes from those few alone.

**Tried and undone.** Both fixes let a bot pass, and a bad night that is published in silence is worse than a refusal.
The first [excused such values by their size](bot-passes-among-many-columns.md). The second kept the lowest and the highest of the slices that a night had no room for, and [their luck stretched the range](bot-passes-after-small-sites-luck.md).
Keeping only extremes that surely differ from the mean has not been tried.

**Test.** `tests/bugs/gate/wide-night-refused-by-slices.py`, which passes while that option is enough.
