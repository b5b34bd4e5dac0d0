# Commands exited 0 when their output was lost

**Found by** a model acting as an independent tester, at 71d9c1c. `train --json`, `versions`, `metrics` and `inspect` wrote to a full disk.

**Cause.** Nothing flushed or checked the standard output.

**Fix.** Every command ends through `FlushOutput`.

**Cost.** None.

**Test.** `tests/bugs/reporting/full-disk-output-exits-0.py`, which fails without the fix.
