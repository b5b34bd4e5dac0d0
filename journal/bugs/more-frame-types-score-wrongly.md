# Five column types scored differently from a frame than from the file

**Found by** a model acting as an independent tester. Decimals, long ids with a null, UUIDs, times and booleans were off by up to 0.36.

**Cause.** Python spelt values with `str()`, unlike the Parquet reader.

**Fix.** Already fixed by the work for 0.3.0: [one encoder](../one-encoder.md) spells each type, and refuses ids that doubles have rounded.

**Cost.** None.

**Test.** `tests/bugs/spelling/more-frame-types-score-wrongly.py`, which fails at 71d9c1c. `tests/cluster/test_one_encoder.py` tries each type in each form.
