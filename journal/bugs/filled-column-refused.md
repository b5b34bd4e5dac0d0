# A column is refused on the night on which its roll-out is complete

This is a [limit of the gate](../../docs/reference/limits.md#the-gate). Give `--accept slices`.

**Found by** a model acting as an independent tester. A new column was empty in 80, 60, 40, 20 and then 0% of the rows, and `slices` refused that night and every later one.

**Cause.** The empty value counts as one of the column's few steady values, which is then gone. Sparing it always would pass a join that drops the rows without a match.

**Tried and undone.** It could go if it was dwindling: its last share was its lowest, and a third below its highest. That [also holds after a weekend](lost-join-passes-after-weekend.md), so a lost join was published, which is worse than this refusal.
Asking for a fall on each of three nights has not been tried. It would still pass a lost join during a roll-out.

**Test.** `tests/bugs/gate/filled-column-refused.py`, which passes while that option is enough.
