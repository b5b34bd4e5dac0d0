# A label of durations was read in each file's own unit

**Found by** a model acting as a tester.

**How it showed.** Half of a night's Parquet files had nanoseconds, and half microseconds. The predictions were right in neither unit.

**Cause.** Only features had a unit that the reader converted to.

**Fix.** Labels, weights, trials and ids get one too: the finest unit of the first night that has durations there. A series from before takes the unit of its next night. If that differs from its earlier nights', only the range of the amount and the gate can notice.

**Test.** `tests/bugs/input-meaning/duration-label-mixes-its-units.py`.
