# A bot passed once a small site had had a lucky night

**Found by** a model that tested the fixes. Among 60 columns, a new site with 4% of the rows and seven times the clicks was published. Of 40 such nights 29 were refused, where 39 had been.

**Cause.** A fix for [wide nights](wide-night-refused-by-slices.md) added each night's most extreme unlisted slices to their column's range. They were not pooled over nights, so the range reached the luckiest of some 560 draws.

**Fix.** That fix is undone. No release wrote its field `extremes`.

**Cost.** Nights of 2,000 columns and few rows are refused again.

**Test.** `tests/bugs/gate/bot-passes-after-small-sites-luck.py`, which fails without the fix.
