# Under `--trials`, any number of torn lines hide their clicks

**Found by** a model, as the cost of [an earlier fix](random-tears-taken-for-clicks.md). Sixty torn lines held 240,000 clicks of about 250,000, and the night was published under `--max-damaged 0.01`.

**Cause.** No torn line counts as clicked, since a line that has lost its start may have an id in the label's place.

**Two failed fixes.** Both counted such lines towards [the statistical rule for `--weight`](torn-weighted-lines-hide-clicks.md).

- Counting every one refused [random tears](random-tears-taken-for-clicks.md).
- A line that has lost its start still has its trials, counted from its end, so only short lines with a word there were counted. That found the sixty lines, but refused a night in which 0.2% of the lines [lacked a field in the middle](dropped-count-taken-for-click.md). It also missed lines like `4000,1007`, which may be a start or an end.

**Fix.** [Any line that has lost its weight or trials refuses the night](../torn-lines.md), unless `--max-weight` bounds it.

**Test.** `torn-totals-hide-clicks.py`, `torn-numeric-totals-hide-clicks.py` and `one-torn-weighted-line-hides-clicks.py` in `tests/bugs/damaged-lines` failed without the fix.
