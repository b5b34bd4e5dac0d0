# Parquet durations in another unit scored differently

**Found by** a model acting as an independent tester.

**How it showed.** A model that had learnt milliseconds took microseconds for a thousand times as long.

**Cause.** The reader ignored Arrow's schema, which alone has the unit.

**Fix.** The encoding records the unit of the series' first durations, and the reader converts to it. A refusal would not do, since pandas changes the unit between releases. Features stay those of the stored integer, so old series go on.

**Left.** An older model has no unit. Its next night of durations sets one.

**Test.** `tests/bugs/spelling/parquet-duration-unit-unnoticed.py`, which failed without the fix.
