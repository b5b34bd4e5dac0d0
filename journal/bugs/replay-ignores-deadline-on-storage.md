# replay outlived its deadline when storage hung

**Found by** a model acting as an independent tester, before release 0.3.0. `replay --deadline 2s` still waited for a silent web server after 45 s.

**Cause.** Only the nights' commands watched the deadline.

**Fix.** `replay` has the same guard as `train`, and does not begin to publish after its deadline.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-ignores-deadline-on-storage.py`, which fails without the fix.
