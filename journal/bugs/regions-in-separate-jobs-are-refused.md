# Regions that came in separate jobs were refused

**Found by** following a tester's lead. Under `--only-new`, a region that clicks twice as often was refused from the ninth separate job on, and every later run with it.

**Cause.** A region's usual lift comes from the slices of a job that had it beside the others, and jobs lose their slices after eight more.

**Fix.** For each column of few values, the latest job with the most values keeps that column's slices, for up to 168 jobs. By then the series has seen each hour of each region alone, if there are at most seven.

**Test.** `tests/bugs/gate/regions-in-separate-jobs-are-refused.py`.

**Cost.** Up to 528 bytes of the report for each such column.
