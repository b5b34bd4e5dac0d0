# A worse model of amounts was published

**Found by** a model acting as a tester. A model with 2.5 times the held-out deviance replaced production under `--no-worse`.

**Cause.** The comparison was planned only if both models read equal first labels, and an amount's label is a rate on its own series' scale.

**Fix.** Amounts are exempt from that test, since the comparison converts them.

**Test.** `tests/bugs/gate/worse-model-of-amounts-is-published.py`.

**Cost.** None.
