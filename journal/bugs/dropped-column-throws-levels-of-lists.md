# A dropped column threw the levels of a series with lists

**Found by** a model acting as a tester. Monday scored 1.65, and a job of 300 rows doubled all predictions.

**Cause.** The probe dropped the items of all lists when any column went, and the fall of its score passed for a change of the level.

**Fix.** The items stay. If a list itself goes, the probe [begins anew](../chance-and-the-probe.md#columns-that-come-and-go). All days score 0.98 to 1.03.

**Test.** `tests/bugs/levels/dropped-column-throws-levels-of-lists.py`, `small-job-that-drops-column-doubles-clicks.py`, and a case in `probe_test.cc`.

**Cost.** None.
