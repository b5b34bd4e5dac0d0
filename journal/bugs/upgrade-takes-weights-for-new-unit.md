# The first night after an upgrade erased an L1 model whose clicks weigh little

**Found by** a model acting as an independent tester. 270 weights became 17, and the model was published.

**Cause.** An older model's unit of row weights was guessed from its beta, which had followed the mean weight or nothing. The unit is now a click's weight, so unchanged input looked like a new unit, and the optimizer's state was rescaled.

**Fix.** The unit of an older model with row weights is unknown, and nothing is rescaled. The first job that sees a click records it.

**Cost.** A change of unit on the very night of the upgrade is not followed, as in 0.2.0.

**Tests.** `tests/bugs/gate/upgrade-takes-weights-for-new-unit.py`, on models that 0.1.0 and 0.2.0 wrote. Without the fix, 269 and 270 weights become 15 and 17.
