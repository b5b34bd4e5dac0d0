# A night of totals that lost half its clicks was published

**Found by** a model acting as an independent tester, at 71d9c1c. Calibration fell from 0.99 to 0.52, with 23,000 clicks missing.

**Cause.** The gate judged chance by rows, so 46,000 clicks in 3,000 rows counted as 14.

**Fix.** A night records the sum of its `--trials`, and the checks of click rate, signal, calibration, constant and comparison count those. `volume` checks them as well as the rows. Weights are still not counted, since their unit is arbitrary.

**Cost.** `report.json` has a new optional field.

**Test.** `tests/bugs/gate/totals-pass-the-gate.py`, which fails without the fix.
