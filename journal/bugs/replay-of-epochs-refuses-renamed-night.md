# `replay` refused a renamed night of several epochs

**Found by** a model acting as an independent tester. A corrected night with as many rows as before was said to have twice as many, and to lack a file. `mf` has several epochs by default.

**Cause.** [The same count](replay-of-epochs-misses-gone-file.md) of rows times epochs.

**Fix.** The same, at no cost.

**Test.** `tests/bugs/replay/replay-of-epochs-refuses-renamed-night.py`, which failed before.
