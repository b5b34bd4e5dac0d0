# Columns that say the same unsettled training

**Found by** a model, while it mended the gate's refusal of wide nights.

**Cause.** The default rate suits independent columns. Many alike ones all correct the same error, and together overshoot.

**Fix.** The planner measures how many columns move with each, and those get a larger beta. [The options and their figures](../alike-columns.md).

**Tests.** `tests/bugs/learning/alike-columns-unsettle-training.py`, `src/learn/models/lr/alike_columns_test.cc`, and `test_alike_columns_neither_overshoot_nor_slow_the_others`.
