# A sound night was refused when its series went to two epochs

**Found by** a model that tested the fixes. With 60% new ads a night, `--epochs 2` exited 3 by `worse`.

**Cause.** The fix of [epochs-switch-off-gate](epochs-switch-off-gate.md) measures such a night by the parent's loss. That was compared with earlier nights' running loss, which is lower.

**Fix.** A night is compared only with nights that were measured in the same way.

**Cost.** The first night after such a change is refused only if no column predicts its labels.

**Test.** `tests/bugs/gate/second-epoch-refused-as-worse.py`, which fails without the fix.
