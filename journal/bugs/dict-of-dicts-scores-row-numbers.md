# `predict(frame.to_dict())` scored the row numbers

**Found by** a model acting as an independent tester. All 20,000 scores were wrong, with no error.

**Cause.** Any column was turned into a list, which for a mapping gives its keys.

**Fix.** Already fixed by the work for 0.3.0: a column that is a `dict`, `str` or `bytes` raises `TypeError` (`python/src/python_values.cc`).

**Cost.** None.

**Test.** `tests/bugs/spelling/dict-of-dicts-scores-row-numbers.py`, which fails at 71d9c1c.
