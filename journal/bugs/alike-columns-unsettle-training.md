# Columns that say the same unsettle training

**Found by** a model, while it mended the gate's refusal of wide nights. **Still open.**

**Cause.** The default rate suits independent columns. See [the gate's remaining refusals](../gate.md#false-refusals-that-remain).

**Tried.** No other rule for the rate.

**Test.** `tests/bugs/learning/alike-columns-unsettle-training.py`, which is expected to fail.
