# `slices` refused an ordinary night of 2,000 columns

**Found by** a model acting as a tester. A common value with many clicks was taken for a bot.

**Cause.** A wide night keeps only the largest few slices of each column. A value without a past is measured against the range of click rates that its column has shown, and that range came from those few alone.

**Fix.** A night also keeps the lowest and the highest of the slices that it has no room for, and they serve only to complete the range. So it is the same at any width.
[An earlier fix](bot-passes-among-many-columns.md) excused such values by their size, and let a bot pass.

**Cost.** 32 more bytes for each such column, for eight nights, in a new field `extremes`. A wide night's bot must now differ fivefold from all values of its column, as a narrow night's must.
The first night after an upgrade has no extremes to go by.

**Test.** `tests/bugs/inputs/wide-night-refused-by-slices.py`, and a case in `tests/cluster/test_gate_slices.py`, which fail without the fix.
The script now names a low learning rate, since at the default one [another fault](../gate.md#false-refusals-that-remain) refuses its nights now and then.
