# A column was refused on the night on which its roll-out was complete

**Found by** a model acting as an independent tester. A new column was empty in 80, 60, 40, 20 and then 0% of the rows, and `slices` refused that night and every later one.

**Cause.** The empty value counted as one of the column's few steady values, which was then gone.

**Fix.** It may go if it was dwindling: its last share was its lowest, and a third below its highest. Sparing it always would pass a join that drops the rows without a match.

**Cost.** A column that fills at once, after a steady share of empty values, still needs `--accept slices`.

**Test.** `tests/bugs/nights/filled-column-refused.py`, and a case in `tests/cluster/test_gate_slices.py`, which fail without the fix.
