# `replay` refused a renamed and corrected night whose version was gone

**Found by** a model acting as a tester of [an earlier fix](replay-misses-gone-files.md). `replay` exited 2, though the night had as many rows as before.

**Cause.** Only the night's version had its number of rows, and `--keep` had dropped that.

**Fix.** The list of inputs stores the number.

**Cost.** A few bytes a night. A night that was trained before this fix still needs its version, or `--fewer-files`.

**Test.** `tests/bugs/replay/replay-refuses-compacted-night.py`, which failed before.
