# Under `--trials`, any number of torn lines hid their clicks

**Found by** a model, as the cost of [an earlier fix](random-tears-taken-for-clicks.md). Sixty torn lines held 240,000 clicks of about 250,000, and the night was published under `--max-damaged 0.01`.

**Cause.** No torn line counted as clicked, since a line that has lost its start may have an id in the label's place.

**Fix.** Such a line still has its trials, counted from its end. So a short line with a word there has kept its start, and its label counts towards [the rule for `--weight`](torn-weighted-lines-hide-clicks.md).

**Still open.** `4000,1007` may be the start or the end of a line, and so may one that is too short to reach back to the trials. Counting those lines was built earlier, and refused random tears. `torn-numeric-totals-hide-clicks.py` is expected to fail.

**Cost.** None for sound lines.

**Test.** `tests/bugs/damaged-lines/torn-totals-hide-clicks.py`, which failed before.
