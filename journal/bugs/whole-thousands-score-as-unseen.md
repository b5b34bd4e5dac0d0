# Ids written as 2.000 scored as unseen

**Found by** a model, by reading.

**How it showed.** A model learnt 2000. Files and dicts with 2.000 scored as the unseen 2, with no error.

**Cause.** 2.000 is also how a decimal writes 2, so the check of spellings let it pass.

**Fix.** It counts as respelt if the column's samples have had 2000 and never 2. A file is refused if most of its sample is so. In memory the weights must agree too.

**Since then.** A column that an earlier release began had no record of its numbers, and was not checked. Now [the weights judge files too](../kinds-of-categories.md), and that record is gone.

**Test.** `tests/bugs/spelling/whole-thousands-score-as-unseen.py`, which failed without the fix.

`old-column-misses-whole-thousands.py` beside it has the old column.
