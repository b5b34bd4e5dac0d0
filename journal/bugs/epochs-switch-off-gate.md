# `--epochs 2` switched off `no-signal` and `worse`

**Found by** a model acting as an independent tester, at 71d9c1c. A night with every label one row late was published.

**Cause.** See [ratings-on-wrong-rows-pass](ratings-on-wrong-rows-pass.md). The check `slices` has since caught the script's night, but these checks were still off.

**Fix.** The same.

**Cost.** The same.

**Test.** `test_gate.py::test_several_epochs_hide_no_shuffled_labels`, which fails without the fix, and `tests/bugs/gate/epochs-switch-off-gate.py`.
