# One grown file let the first command of a 0.2.0 series replace its later nights

**Found by** a model that tested the fixes. The first night had 1,100 files. The model fell from 63,000 rows to 33,001, with exit code 0.

**Cause.** A fix for new windows of many files asked for every file to be known. 0.2.0 stored only a sample of so many, so a grown one matched nothing.

**Fix.** That fix is undone: one known file refuses the job, as in 0.2.0.

**Cost.** A retraining from nothing on such a window needs `--fresh` once.

**Test.** `tests/bugs/trained-once/upgraded-first-command-loses-series.py`, which fails without the fix.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
