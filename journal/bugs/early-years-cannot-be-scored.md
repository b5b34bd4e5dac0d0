# A model refused the dates of the year 909 that it had learnt

**Found by** a model that tested the fixes. `predict` refused the training file.

**Cause.** The rule that [typed values score as their learnt text](parquet-types-score-as-unseen.md) knew dates by a year of four digits.

**Fix.** Three digits count too.

**Cost.** None.

**Test.** The case `early_days` of `tests/cluster/typed_spellings.py`. The same dates were refused from Parquet without the fix.
