# Damaged lines at the start of `--eval` switched off the comparison

**Found by** a model acting as an independent tester, at 71d9c1c. A model that was 10% worse was published under `--no-worse`.

**Cause.** `CanScore` read 200 records to see whether the previous model understands the rows. With no sound row among them, or a failed read, it said no.

**Fix.** It reads until it has 200 sound rows, and a failed read is an error.

**Cost.** None.

**Test.** `tests/bugs/gate/damaged-start-skips-comparison.py`, which fails without the fix.
