# Lines without their count were taken for lost clicks

**Found by** a model acting as an independent tester. Under `--trials` and `--max-damaged`, random lines lacked the field of their clicks. The night was refused for `lost-clicks`.

**Cause.** A new rule took a short line that had not lost its start to have lost its end. A line that has lost a field in its middle has its next number in the place of the label.

**Fix.** [That rule](torn-totals-hide-clicks.md) was taken out.

**Cost.** Under `--trials` and `--max-damaged`, torn lines can hide their clicks again.

**Test.** `tests/bugs/damaged-lines/dropped-count-taken-for-click.py`, which failed before.
