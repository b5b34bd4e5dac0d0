# A small night of empty columns scored its own rows 18% low

**Found by** a model acting as an independent tester. Three columns that go together were empty throughout a night a sixth of the usual size.

**Cause.** Such a night replaces a column's average, but moved the column's overlaps only by the night's share. What remained was subtracted from every row.

**Fix.** One rule decides for both whether the parent's value counts.

**Cost.** None.

**Test.** `tests/bugs/trained-once/empty-night-loses-overlap.py`, which fails without the fix.
