# `Model.encode` of a custom model took respelt and rounded ids

**Found by** a model acting as an independent tester, at 9f74fe1. After `pandas.read_csv`, all zip codes and long ids got unknown keys, and no error.

**Cause.** Only jobs that infer types noted a category's spelling, and every guard depends on that note.

**Fix.** All jobs note it. A custom job still keeps the texts `007` and `7` apart, so its width goes to `written_digits`, which fills up typed numbers only. UUIDs as bytes and widened 32-bit floats get [the training files' form](encode-misspells-booleans.md).

**Cost.** A custom job's held-out files are now checked for respelt values too.

**Test.** `tests/bugs/spelling/encode-skips-spelling-checks.py`, which fails without the fix.
