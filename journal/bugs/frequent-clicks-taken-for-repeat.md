# New totals with frequent clicks were taken for a repeat

**Found by** a model acting as a tester of [an earlier fix](recurring-totals-partly-repeated.md). Each user had about one trial, and half were clicked. The second night exited 2.

**Cause.** Before a series had a pair of nights, the usual share of equal clicks was taken to be 0.15.

**Fix.** That measure waits for the first pair.

**Cost.** On a second night, only kappa finds a repeat.

**Test.** `tests/bugs/trained-once/frequent-clicks-taken-for-repeat.py`, which failed before.
