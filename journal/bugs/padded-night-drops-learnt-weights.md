# One padded night took the weights from a column's short numbers

**Found by** a model acting as an independent tester.

**How it showed.** A series had learnt the stores `1` to `999` and `unknown`. After one night with `007`, log loss on the stores below 100 rose from 0.469 to 0.491.

**Cause.** The fix of [word-hides-leading-zeros](word-hides-leading-zeros.md) let any night set the width. Among words, nothing records that earlier nights had short numbers.

**Fix.** Among words, only a column's first night sets it.

**Cost.** Such a column of an older model gets no width.

**Test.** `tests/bugs/spelling/padded-night-drops-learnt-weights.py`, which fails without the fix.
