# `slices` let a bot pass among 110 columns

**Found by** a model that tested the fixes. A new site with 7% of the rows and five times the clicks was published.

**Cause.** A fix for `wide-night-refused-by-slices` judged no new slice unless it was twice as large as those that earlier nights had left out.

**Fix.** That fix is undone.

**Cost.** Nights of 2,000 columns and few rows are refused again.

**Test.** `tests/bugs/gate/bot-passes-among-many-columns.py`, which fails without the fix.
