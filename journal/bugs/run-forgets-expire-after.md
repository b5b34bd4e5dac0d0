# A custom worker's warm start forgot `--expire-after`

**Found by** a model acting as an independent tester.

**How it showed.** The first night had `--expire-after 2`. Five days later, all 500 of its users still had rows.

**Cause.** A custom matrix fell back on "never", where every other kind falls back on its parent's value.

**Fix.** It takes the value of the parent's matrix of the same name.

**Cost.** Leaving the option out no longer ends expiry. 255 does.

**Tests.** `tests/bugs/modules/run-forgets-expire-after.py`, which failed without the fix, and `WarmStartTest.ACustomMatrixKeepsItsExpiryByName`.
