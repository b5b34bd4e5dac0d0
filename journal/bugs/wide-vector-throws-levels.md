# A wide vector threw the levels

**Found by** a model acting as a tester. With vectors of 1,536 numbers, `deep` scored Monday at 1.25 and weekends at 0.70, and a module scored Monday at 1.56.

**Cause.** The probe's 48 KiB held one row, so what a job learnt about that row passed for a change of the level. Long lists and hundreds of columns had the same fault. A probe also never changed its size, so one that met wider rows later could outgrow the store.

**Fix.** Vectors take a byte for each number, and wide rows get [more room](../wide-probe.md). A probe that is far too small or too large is resized. A module with a `Vector` is refused the table.

**Test.** `wide-vector-throws-levels-of-deep` and `wide-vector-throws-levels-of-module` in `tests/bugs`, and `src/learn/calibration/probe_test.cc`.

**Cost.** The level tables of wide rows take up to about 1 MB of the job's record and of the report. Very long rows stay open: `long-lists-throw-levels-of-several-outputs`.
