# Held-out rows that were all in `--data` passed

**Found by** a model acting as an independent tester. 5,000 rows out of 2.5 million gave an AUC of 0.70 for 0.64.

**Cause.** Each side kept 2,048 row hashes, and ten had to be shared.

**Fix.** Already fixed by the work for 0.3.0: training [samples at least 16,384 rows](../repeated-nights.md), which finds a held-out set of about 0.13% of the night.

**Cost.** None.

**Test.** `tests/bugs/gate/held-out-sample-unnoticed.py`, which fails at 71d9c1c.

A smaller share was [a bug of its own](few-held-out-rows-unnoticed.md).
