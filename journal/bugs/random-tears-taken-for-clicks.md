# Lines that had lost their start were taken for clicks

**Found by** a model acting as a tester of [an earlier fix](torn-weighted-lines-hide-clicks.md). Under `--trials`, 0.2% of the lines were torn at random, and `lost-clicks` refused the night.

**Cause.** An id that had slid into the label's place read as a number of clicks.

**Fix.** Under `--trials`, such a line no longer counts towards that rule.

**Cost.** That rule now serves only `--weight`.

**Test.** `tests/bugs/damaged-lines/random-tears-taken-for-clicks.py`, which failed before.
